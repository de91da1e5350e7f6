# A recovery ignored the newer log of a removed survivor

Found by a model that tested the operator's tools. The group continued from an outdated member, without 50 writes that the other
survivor had.

## Cause

The plan and the census both skipped every removed replica, because its group may have moved on.

## Fix

A former member's log counts if it is newer than those of the surviving members. Its membership then decides whether the group has a
majority. Former members alone are still never promoted.

**Cost.** The removed host becomes a voter again, and must start the group.

**Test.** `TestRecoveryTakesTheNewerLogOfARemovedSurvivor`.
