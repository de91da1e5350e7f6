# A missing credential granted rights

| Case | Decision | Test |
|---|---|---|
| A certificate from before roles was an operator's, also [a worker's](../client-authorization.md) | No role, no rights. The refusal names the command that issues a new one. `certs renew` refuses it, because it would have to guess the role | `TestCertificateWithoutARoleHasNoOperatorRights` |
| The callers of a proxy on loopback were local, and had every right | Their requests can equal a local caller's, so no check of the request separates them. Under a policy, only a host without TLS accepts a caller without a certificate | `TestRemoteCallerBehindALocalProxyIsRefused`, `TestHostWithTLSRefusesLocalCallersWithoutACertificate` |
| Unfinished handshakes delay new peer connections | A stated limit. Before its handshake a peer cannot be told from another dialer, and the flood grants nothing | `TestUnfinishedHandshakesDelayOnlyNewConnectionsUntilTheirTimeout` |

A policy with only a `ClusterID` cannot know whether the cluster uses TLS, so it requires a certificate.
