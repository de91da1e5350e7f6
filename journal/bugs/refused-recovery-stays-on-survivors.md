# A refused recovery stayed on the survivors that changed no replica

Found by a model that tested the fixes. After live hosts had refused a recovery, the other survivors missed a rollback of those hosts,
which lost a write. A later real recovery there never served, or took the votes of healthy hosts.

## Cause

Every survivor stores the recovery and its fences. A fence replaced the host's watermark and outranked all later ones, and an objection
hid it for ever, together with the fences of earlier recoveries. `RecordRecovery` merged the old lost hosts into the next recovery, and
a rebuilt catalog was told that they were lost.

## Fix

A fence is stored in front of the host's watermarks, which stay in use until the recovery is checked. That also covers a survivor with
a promoted replica. One without marks a refused recovery as abandoned, and the next `recover` replaces its hosts and their fences.

Two options were rejected on paper. Deleting the record at the objection loses the replaced lineages, so a repetition would store no
fence. Storing the fence only after the check leaves none if an earlier release runs the recovered directory.

**Cost.** An optional suffix of the peer state, which earlier releases ignore.

**Tests.** `TestRefusedRecoveryDoesNotBlockALaterOneOnAnotherSurvivor` and `TestSurvivorOfARefusedRecoveryWitnessesARollback`.
`TestRepetitionOfARefusedRecoveryFencesTheLostHostsAtEverySurvivor` guards the repetition.
