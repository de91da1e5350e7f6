# `Store.View` showed a half restored state

Found by a model that tested the storage. After a kill during `Restore`, a view had 493 of 3,000 keys, and no error.

## Cause

Only a flag in memory kept readers away.

## Fix

`NewStore` and `LoadAppliedIndex` set the flag from the stored index, which a restore marks.

**Cost.** One read in `NewStore`.

**Test.** `TestHalfRestoredStateIsUnavailableAfterARestart`.
