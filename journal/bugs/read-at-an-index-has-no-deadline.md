# A read at an applied index had no deadline during a slow `Restore`

Found by two models, one by reading and one with a restore of 15 s.

**Cause.** It borrowed the request kind of `WaitApplied`, which has neither a deadline nor a charge.

**Fix.** It is a read that names its index.

**Cost.** It counts towards `MaxPendingBytes`, like any read.

**Test.** `TestReadAtAnAppliedIndexEndsInTimeDuringARestore`.
