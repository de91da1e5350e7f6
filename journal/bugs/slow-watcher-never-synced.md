# A steady, slow consumer is reset before it is synced

- **Found by:** a model that tested watches.
- **Symptom:** A remote watcher that read 300 keys of 500 bytes at 4 a second was reset after 222 keys, again and again. An HTTP client that
  read a state of 6 MiB at 64 KiB/s was closed after 3,775 of 6,144 keys.
- **Cause:** The client sends credit only after 32 KiB, and the host takes 10 s without credit for an unread state. Over HTTP a write may
  take 10 s, but Linux wakes the writer only when a third of its socket buffer is free.
- **Fix:** None yet, and none was tried. The client should also send credit after a second of progress, and the HTTP handler should count
  the socket's drained bytes.
- **Test:** `TestSlowConsumerGetsItsWholeState` is expected to fail, and passes at 10 keys a second. The HTTP case needs a kernel's socket
  buffer and real time, and has no test.
