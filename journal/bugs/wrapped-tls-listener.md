# A wrapper around the TLS listener hid the certificate

- **Found by:** a model that tested access control.
- **Symptom:** Behind a limiter's wrapper, any verified certificate had every right on loopback.
- **Cause:** A connection that was not a `*tls.Conn` counted as plaintext, and so as a local caller without a
  certificate.
- **Fix:** A host with TLS refuses every caller without a certificate, so hiding one gains nothing. `listen.FindTLS` unwraps through
  the method `NetConn`, and `access.CheckConnection` refuses what it cannot classify.
- **Cost:** Local tools need certificates on such a host. A wrapper needs `NetConn`, in plaintext too.
- **Tests:** `TestWrappedListenerHidesNoCertificate`, `TestWrappedHTTPListenerHidesNoCertificate`,
  `TestHTTPConnectionInAPrivateFieldHidesNoCertificate`.

| Other option | Why not |
|---|---|
| Follow embedded connections by reflection (built, then deleted) | It misses a connection in a private field |
| Read the connection from two unexported fields of `net/http` (built, then deleted) | It fails open if a Go release renames one, or if middleware has no `Unwrap` |
| An exported `ConnContext` hook | It yields the wrapper, which still needs `NetConn`, and `LimitHTTPListener` already covers that case |

On a host without TLS, an HTTP wrapper can still make a local holder of a certificate count as a local caller without one. That
caller can already act as a peer on the plaintext peer port.
