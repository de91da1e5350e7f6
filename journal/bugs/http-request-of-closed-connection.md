# A resumed host proposed HTTP requests whose senders had given up

- **Found by:** the model that fixed [late copies](scheduler-late-copy.md) in the Go client.
- **Symptom:** A `PUT` to a paused host timed out, and its sender closed the connection. The host resumed and registered the worker.
- **Cause:** `net/http` cancels the context of a request from a concurrent read, and the handler proposed before that.
- **Fix:** The command carries [a lease clock](../scheduler-preconditions.md).
- **Test:** `TestLateHTTPRequestOnAnOpenConnectionRegistersNoExpiredWorker`.
- **First attempt, deleted:** The handler asked the kernel whether the client had closed its side. That needed Linux, HTTP/1 and
  unexported fields of `net/http`, and missed requests that a proxy had delayed.
