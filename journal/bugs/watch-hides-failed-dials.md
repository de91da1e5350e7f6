# Nothing reported why a watch reached no host

Found by a model that gave a client the certificate of another authority. The watch waited until its context ended, and `ObserveAttempt` had no call.

**Cause.** A call without a connection makes no attempt, and the watch replaced the error of its opening with that of the context.

**Fix.** `ObserveAttempt` sees each opening that has reached no host, and the final error keeps the cause.

**Test.** `TestWatchReportsWhyItReachesNoHost`.

## The watch kept waiting

**Cause.** Only the handshakes of another cluster at all replicas' addresses ended a watch. A failed check of a certificate counted as an outage,
and so did one unreachable address after a restore.

**Fix.** A watch ends once no replica is reachable and a majority refuse it in either way. A certificate gives `access.ErrForbidden`. A minority is no
evidence: another cluster may have taken one address during an outage.

**Cost.** A watch no longer outlasts a certificate that expires and is renewed later. It ends, as the client's requests do.

**Limit.** A cluster that is restored at other addresses looks like an outage, through which a watch waits, as documented.

**Tests.** `TestWatchEndsIfItsCertificateDoesNotFit`, `TestWatchEndsIfAMajorityBelongsToAnotherClusterAndTheRestIsUnreachable`. [One host's refusal](one-refusal-ends-a-watch.md) was a later find.
