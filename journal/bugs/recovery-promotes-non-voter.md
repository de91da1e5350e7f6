# A recovery made a permanent non-voter a voter

Found by a model that tested the operator's tools. A voter with the same log had survived.

## Cause

The group id alone decided between equal logs.

## Fix

Among equal logs the plan prefers any other member. If a non-voter has the newest log, the printed plan says that it becomes a voter.

**Cost.** None.

**Test.** `TestRecoveryPrefersAVoterToANonVoterWithTheSameLog`.
