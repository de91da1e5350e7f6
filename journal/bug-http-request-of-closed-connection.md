# A resumed host proposed HTTP requests whose senders had given up

- **Found by:** the model that fixed [late copies](bug-scheduler-late-copy.md) in the Go client.
- **Symptom:** A `PUT` to a paused host timed out, and its sender closed the connection. The host resumed and registered the worker.
- **Cause:** `net/http` cancels the context of a request from a concurrent read, and the handler proposed before that.
- **Fix:** Just before it proposes, the handler asks the kernel whether the client has closed its side.
- **Cost:** One `poll` for each HTTP command. A client that shuts down its sending side after the request always gets 503; before, its
  command raced with the cancellation.
- **Test:** `TestHTTPRequestOfAClosedConnectionIsNotProposed`.

## What remains

The check needs Linux, HTTP/1 and a socket that no wrapper hides. It misses a pause that begins after it, and a request that arrives
before the close or through a proxy. Only a request id can exclude those.
`TestLateHTTPRequestOnAnOpenConnectionRegistersNoExpiredWorker` is expected to fail.
