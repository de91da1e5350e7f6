# A wrapper around the TLS listener hid the certificate

- **Found by:** a model that tested access control.
- **Symptom:** Behind a limiter's wrapper, any verified certificate had every right on loopback.
- **Cause:** A connection that was not a `*tls.Conn` counted as plaintext, and so as a local caller without a
  certificate.
- **Fix:** `listen.FindTLS` follows embedded connections down to TLS or to a type of package `net`.
  `access.CheckConnection` refuses what it cannot classify. For HTTP, `LimitHTTPListener` shows the TLS state to
  `net/http`, and `CheckRequest` refuses a state that was read before the handshake.
- **Cost:** A wrapper that keeps its connection in a private field is refused by default, in plaintext too. It must
  embed `net.Conn`.
- **Tests:** `TestWrappedListenerHidesNoCertificate`, `TestWrappedHTTPListenerHidesNoCertificate`.
- **Attempts:** Refusing every wrapper would have broken plaintext listeners behind `netutil.LimitListener`. The first
  version also refused `net.Pipe`.

## What remains

An application's own `http.Server` on a wrapped TLS listener, without `LimitHTTPListener` outside it, gives its handlers
requests whose `TLS` is nil, and no access to the connection. That request equals one from a plaintext listener on
loopback, which must be accepted. `TestWrappedHTTPListenerWithoutLimitHidesNoCertificate` is expected to fail.
