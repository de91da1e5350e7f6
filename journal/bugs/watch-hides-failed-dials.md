# Nothing reported why a watch reached no host

Found by a model that gave a client the certificate of another authority. The watch waited until its context ended, and `ObserveAttempt` had no call.

**Cause.** A call without a connection makes no attempt, and the watch replaced the error of its opening with that of the context.

**Fix.** `ObserveAttempt` sees each opening that has reached no host, and the final error keeps the cause.

**Still open.** The watch keeps waiting, although every address refuses its certificate. The README lists that.

**Test.** `TestWatchReportsWhyItReachesNoHost`.
