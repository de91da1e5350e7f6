# A revoked certificate kept its rights if the hook was set on a clone

- **Found by:** a model that tested earlier testers' suspects.
- **Symptom:** `VerifyConnection` on a clone of `LoadTLSConfig`'s result refused two certificates. On the client ports, one still
  committed a command, and the other destroyed a group.
- **Cause:** `GetConfigForClient` returns a copy of the original with the current authorities. That replaces the listener's
  configuration, with its hooks.
- **Fix:** The copy also calls the hooks of the configuration with which the handshake began. `crypto/tls` has that only in the
  unexported field `ClientHelloInfo.config`, which is read by reflection. If a Go release drops the field, handshakes fail with an error that says so.
- **Cost:** That dependency, and a hook that both configurations have is called twice.
- **Tests:** `TestServerOnACloneCallsTheHooksOfTheCloneAndTheOriginal`, `TestSessionIsResumedOnlyIfNoCheckIsBypassed`.

| Not built | Why |
|---|---|
| Return nil from `GetConfigForClient` | The authorities would be fixed, since a pool in use cannot be changed. Returning nil until they change loses the hook at the first rotation |
| Verify the chain in a hook of our own | The program's hook replaces it, and `VerifiedChains` would be empty |
| Take the hook as an argument | Programs that set it on a clone stay unprotected |
| Run the hooks of `Config.TLS` in package `access` | Misses a listener with a clone of its own |
| Use the listener's configuration as the base | A wrapper that has only `GetConfigForClient` would verify no client |

A model that checked the code's assumptions found a related mistake. Package `remote` took a registered pool as proof that
`GetClientCertificate` was that of package `certs`, and called a program's own hook with a request whose context is nil. It now
recognizes the hook itself, and resumes no session with another one.
