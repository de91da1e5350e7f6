# Finding a diverged replica

## Problem

A non-deterministic `Apply` on one replica went unnoticed, and spread to three of five through snapshots.

## The common index

| Option | Result |
|---|---|
| Every Nth index, and the last one when idle | Rejected on paper. It splits batches, a busy group hashes often, and a slow one either rarely or after every entry |
| The leader names an index in a message | Rejected on paper. A follower may have applied past it |
| A no-op entry that marks the check | Chosen. Its cost depends on time and not on load, and an idle group appends nothing |

Each replica sends its hash to all members and judges itself. A verdict from the leader would need another message, and
the leader may be the wrong replica. The verdict is stored, or a restart would restore the replica's own snapshot and serve again.

## Snapshots

A periodic check alone does not stop the spread: within one interval a wrong leader can copy its state to a follower, and
two of three then halt the right replica. So a snapshot is offered only after a check that covers it. Requiring a majority
would deadlock a group that needs the follower to commit the check. The wait therefore ends after half an election timeout,
unless a voter has objected. A tie withholds the snapshot until an operator rebuilds one side. That rule now applies only to a
snapshot that was not [confirmed before it was stored](confirmed-snapshots.md).

## Rebuilding

Deleting the replica would give it a new id, and cost the group a vote and a copy of its log, neither of which is at fault.
`RebuildReplica` uses the repair of a damaged snapshot instead, and discards nothing before the replacement is stored.

## The scheduler's hash

A sum that every command updates was the first design. A renewal among 20,000 workers then took 405–736 ns against 286–415
in three alternating runs. Scanning the workers in `HashState` takes the hash off that path: 550–831 ns against 539–793 in
four runs on a busier machine. The spread shows that part of the first difference was noise. Tasks keep the sum, because a
scan would follow two string pointers for each.

`BenchmarkPipelinedRenewal`, in thousands of requests a second, in alternating runs:

| Workers | `Apply`, no checks | `ApplyBatch` and checks |
|---|---|---|
| 20,000 | 388, 375, 405, 403 | 434, 381, 404, 458 |
| 200,000 | 351, 314, 319, 320 | 370, 342, 376, 402 |

## The required application version

It could be a field of the membership, which would let the leader refuse an old host outright. But `recover` and a restore
write new memberships, and each would have to carry it over. In the session table it reaches every snapshot, checkpoint and
backup with no further code. An old host halts, and a halted learner is never promoted.
