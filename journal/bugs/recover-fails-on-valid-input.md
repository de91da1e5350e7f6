# `recover` failed on a long log and on a re-created group

Found by a model that tested the operator's tools. It refused over 1 GiB of log after a membership, and a survivor that had missed the
destruction and creation of a group.

## Cause

It rewrote each group in one batch. It took any two lineages that no recovery relates for a conflict.

## Fix

A long log is rewritten in several batches that one metadata update commits. A failed atomic write no longer advances the progress
marker, which made the next start report damage. If the terms show that one group was created after the other, the later one is
recovered, and the earlier one is kept for the catalog to delete.

**Cost.** As before, the log after the first membership must fit into memory, and twice onto the disk.

**Test.** `TestRecoverWritesALongLogInSeveralBatchesAtomically` and `TestRecoveryKeepsThePredecessorOfARecreatedGroup`.
