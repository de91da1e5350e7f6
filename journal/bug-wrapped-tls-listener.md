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

## An application's own `http.Server`

Without `LimitHTTPListener` outside the wrapper, handlers get requests whose `TLS` is nil. `access.ProtectWith` now takes the
connection from the `http.ResponseWriter` and restores that field. `TestWrappedHTTPListenerWithoutLimitHidesNoCertificate` shows it.
The cost is a dependency on two unexported fields of `net/http`, which that test guards. `Hijack` would end the request, and
`ConnContext` belongs to the application.

## What remains

A wrapper that keeps its connection in a private field, or middleware whose `http.ResponseWriter` has no `Unwrap`, still hides the
certificate from an HTTP handler. Refusing those would break plaintext servers on loopback that use them.
`TestHTTPConnectionInAPrivateFieldHidesNoCertificate` is expected to fail.
