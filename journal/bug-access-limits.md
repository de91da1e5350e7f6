# Three limits of the access checks (open)

The [manual](../docs/security.md) admits them. No fix has been tried.

| Limit | Cause | Test, expected to fail |
|---|---|---|
| A certificate from before roles is an operator's | Those of operators and workers [are indistinguishable](client-authorization.md) | `TestCertificateWithoutARoleHasNoOperatorRights` |
| Unfinished handshakes delay peers | A connection that has sent one byte keeps its slot until the handshake's timeout | `TestUnfinishedHandshakesDelayNoPeerForLong` |
| The callers of a proxy on loopback are local | Their requests can equal a local caller's | `TestRemoteCallerBehindALocalProxyIsRefused` |
