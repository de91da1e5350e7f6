# `termrafttest` passed five defects that it promises to catch

Found by a model that tested access and deployment. It passed an `Apply` that reads the clock, a job that outlives a crash, a
change of an earlier entry's `Data`, a database that changes `Data`, and a database that loses its label after a restart.

## Cause

The replay ran in the same virtual second as the test. A crashed host closed before it could log a stuck job. `Data` was compared
only right after its own `Apply`, and a database got a copy that nothing compared. Only `StoreLabel` set the expected label.

## Fix

`Close` waits a second before the replay. A crash gives the jobs three election timeouts. Each replica keeps what it passed to
`Apply`, and compares all of it at each check. `LoadLabel` sets the expected label too.

**Cost.** One second for a test in real time, and two more copies of each entry. An `Apply` that uses only the minute or the day
can still pass a short test.

**Test.** The five tests in `termrafttest/hidden_defect_test.go`.
