# A refused recovery stays on the survivors that changed no replica

Found by a model that tested the fixes. It is open. After live hosts had refused a recovery, a later real one on another survivor
never served, or took the votes of healthy hosts.

## Cause

Since the fix for returning lost hosts, every survivor stores the recovery. An objection is permanent, only a promoted replica
reports it, and `RecordRecovery` merges the old lost hosts into the next recovery.

## Fix

None has been tried. A host without a promoted replica should drop an objected recovery and its fences. The earlier fix stays,
because its bug lost writes.

**Cost.** None yet.

**Test.** `TestRefusedRecoveryDoesNotBlockALaterOneOnAnotherSurvivor`, which is expected to fail.
