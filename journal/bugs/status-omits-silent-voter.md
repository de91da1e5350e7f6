# `status` omitted a dead voter during step-downs

Found by a model that tested access and deployment. At 100 step-downs a minute, `status` exited with 0 and no metric showed a
killed voter.

## Cause

A leader judged its members only after an election timeout in office, and no term lasted that long.

## Fix

Until a member answers a new leader, the last frame of its host counts as its contact. That ends once the replica has led for an
election timeout in total without an answer, which covers a stopped replica on a running host.

**Cost.** Two more words for each member.

**Test.** `TestStatusReportsASilentVoterDuringStepDowns` and `TestNewLeaderReportsItsSilentPredecessorAfterOneElectionTimeout`.
