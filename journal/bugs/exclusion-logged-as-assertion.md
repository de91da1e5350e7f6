# A decommissioned host logged a failed assertion

Found by a model that tested the fixes.

**Cause.** An excluded host halts its replicas in the same way as an assertion does, and the loop had one message for both.

**Fix.** The halt of a lost or decommissioned host has its own message.

**Cost.** None.

**Test.** `TestExcludedHostServesNothingEvenAfterARestartInIsolation`.
