# A steady, slow consumer is reset before it is synced

- **Found by:** a model that tested watches.
- **Symptom:** A remote watcher that read 300 keys of 500 bytes at 4 a second was reset after 222 keys, again and again. An HTTP client that
  read a state of 6 MiB at 64 KiB/s was closed after 3,775 of 6,144 keys.
- **Cause:** The client sends credit only after 32 KiB, and the host takes 10 s without credit for an unread state. Over HTTP a write may
  take 10 s, but Linux wakes the writer only when a third of its socket buffer is free.
- **Fix, `remote`:** While its caller reads the state or waits for it, the client sends a byte of credit every 2 s, which hosts of 0.5.0
  also accept. A caller counts as reading for twice the longest time that it has spent on one event of a state. So one that needs a minute for
  each is reset once, and one that stops is still released after 10 s.
- **Fix, HTTP:** The socket has `TCP_NOTSENT_LOWAT`, so a write proceeds whenever the client's window opens, and it may take 5 minutes.
- **Rejected:** Credit after a second of progress fails for a caller that needs over 10 s for an event, and for a large event on a slow link.
  Counting drained bytes within 10 s does not suffice over HTTP: a receiver opens its window in steps of 64 KiB or more.
- **Cost:** A timer for each remote watch during its state. An HTTP client that stops reading keeps its state for 5 minutes instead of 10 s,
  as one that reads slowly always could. One that does not open its window for 5 minutes cannot be told from it, and is disconnected.
- **Tests:** `TestSlowConsumerGetsItsWholeState`, `TestConsumerThatNeedsAMinuteForEachEventGetsItsState`, `TestSlowHTTPConsumerGetsItsWholeState`,
  `TestHTTPConsumerThatDoesNotReadIsDisconnected`, `TestLimitedSocketHoldsFewUnsentBytes`.
