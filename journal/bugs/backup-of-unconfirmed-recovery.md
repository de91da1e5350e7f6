# A backup took an unconfirmed recovery for a majority

Found by a model that tested the operator's tools. The backup succeeded, had no stale mark, and lacked 50 of 55 writes.

## Cause

The promoted replica is the only voter of its own log, and has the highest term.

## Fix

Until it has led, it answers a probe without a replica id and with its position from before the recovery. A gatherer of an earlier
release understands that too.

**Cost.** A recovered group that has never run needs `--allow-stale`.

**Test.** `TestBackupDoesNotTakeAnUnconfirmedRecoveryForAMajority`.
