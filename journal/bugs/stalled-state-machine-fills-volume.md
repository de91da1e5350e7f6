# The log of a stalled state machine filled its host

Found by a model that tested the storage, for a halted replica, and by one that reviewed the code, for a failing `Restore` and a blocked
`Apply`. The log grew until the host was full for all groups.

## Cause

Only the replica's own snapshots compacted its log.

## Fix

Such a follower asks for the leader's snapshot, as for a repair, once its log exceeds 64 MiB and eight times the state, or just the
state if space is scarce. It declines a snapshot that is larger than what it would free. It does not ask during a dispute about hashes.

A `Restore` in progress counts only if space is scarce, and a state machine that is merely slow never does. Otherwise one restore
could follow another for good.

**Cost.** A transfer for each such growth of the log. The state machine then continues with a `Restore`.

**Test.** `TestLogOfAStalledStateMachineIsBounded`.
