# `WatchAssignments` omitted an end and a new assignment before the finalization

Found by a model that ran workers across an upgrade from 0.4.0. Their leases expired during an outage, they got the same tasks again, and never ran them.

**Cause.** After a reset, an assignment with the known attempt counted as the known one. Before the scheduler's preconditions are enabled, every attempt is 0.

**Fix.** After a reset, an assignment with the attempt 0 is ended and started again.

**Cost.** Such a task can run twice, which the scheduler allows.

**Test.** `TestResetRepeatsOnlyAnAssignmentWithoutAnAttempt`.
