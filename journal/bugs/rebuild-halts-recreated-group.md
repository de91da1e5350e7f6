# A rebuild before finalization could halt a group that had been created again

Found by a model that tested the fixes. With 100 ids that had each been destroyed 50 times, two to eight live groups halted after
a catalog rebuild.

## Cause

The rebuild replays every destroyed lineage. A new lineage is kept apart only from the last one, so it can look like a recovery of
an earlier one, which the catalog rejects.

## Fix

The replay omits such a destroyed lineage. No rule for applying a command changes.

**Cost.** A returning replica of that lineage halts instead of being deleted.

**Test.** `TestImportOmitsADestroyedLineageThatWouldRejectTheLiveOne`.

**The draw** has [changed since](lineages-related-by-chance.md), under the rules of protocol version 6.
