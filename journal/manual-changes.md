# Manual changes and the placement job

## Problem

Two parties change a group's members: callers, and the placement job. `RemoveMember` on a managed group returned nil, and the job made
that host a voter again. The admin handler pinned the group in the catalog first, or deferred the pin without one. That took
[several fixes](bugs/member-change-undone.md) and still lost: when the catalog returned during the change, when every voter had missed the
placement, and when the group had requested voters. The library's calls had no protection.

## Decision

A manual change stores its own position in the membership, as `PinnedAt`, and every later membership copies it. A change without another
effect appends a membership too. The report that tells the catalog of the change therefore pins the group in the same command. A move that
was planned earlier names the earlier membership, so the leader refuses it.

A placement must follow all earlier changes, whose reports may be late. So the call asks the group's leader for `PinnedAt` after a read barrier, and
waits until the record has it. The existing comparison of `PlacementVersion` then voids a request that a later change overtakes.

| Option, judged on paper | Why not |
|---|---|
| A flag that a placement clears by a second entry | The call then writes to two logs. A failure between the writes leaves a group that is managed in one and pinned in the other, which needs a repair |
| A placement that needs only the catalog | Two old tests demanded opposite results from histories that no host can tell apart: a placement while all voters are down, before or after a change without the catalog |
| An index instead of a position | A recovery can use an index again. Its term is always higher |
| Refusing changes of managed groups | A host cannot tell without the catalog, and changes must work without it. This is the rule only until the finalization |
| A change stops a decommission of its group | A late report would stall a decommission that began afterwards. The planner only avoids `RemovedHosts` |
| `--all-groups` pins the whole cluster first | It pins the other hosts' groups after its own changes instead. Otherwise a failure has to undo pins, which can undo another caller's change. Its wait for moves also [cost groups a voter](bugs/removal-of-a-learner-left-two-voters.md) |

## Costs

- `ManageGroup` and `SetGroupPlacement` need the group's majority. No move was possible without it before either.
- Until the finalization, every change needs the catalog, also that of a group which was never managed. A host of the previous release
  records a placement without the voters, so they cannot tell the two apart. Storing a deferred pin before each such change was rejected
  on paper: if the change fails, a voter that returns later voids a placement that has succeeded.
- The code that delivers the previous release's deferred pins stays, in `legacy_pin.go`.

## Related wrong answers

| Symptom | Cause | Fix |
|---|---|---|
| `members ... --all-groups` on a cut-off host exited with 0 and changed nothing. So did a transfer | The handler selected groups by the local membership, and the command trusted the host's stored copy of the catalog's members | A group is left out only after a read barrier, and only the catalog confirms its own members |
| `members add 3` during `replace 3 4` succeeded, and host 3 was removed later | The learner kept `Replaces` | The addition clears it, which is the result of the two calls in sequence |
| `replace 3 4` and then `replace 3 5` ended with four voters | Both learners were promoted | The second call is refused, and names `replace 4 5` |
| After `members remove 2 --all-groups`, a group of other hosts moved to host 2 | Only the groups' own entries pinned them | The handler then pins the others in the catalog. A later request cannot tell that pin from an operator's, so `replace --all-groups` never drops a voter |
| `members remove 3` on host 3 succeeded just after a move had removed it, and pinned nothing | A removed replica appends no entry | The same pin in the catalog |
| Before the finalization, a host that had missed `ManageGroup` made a change without the catalog | It trusted its last record | It refuses. We first let a placement mark a majority of the voters, which the change then asked. That took about 130 lines, and a placement by the previous release still escaped it |
| A decommission canceled a silent learner that `AddMember` had added | The planner took every learner for its own | The membership lists `ManualLearners`. The move proceeds beside them, or is blocked if one is to replace the leaving host |
| A stale backup listed a group as pinned despite a later placement | A copy of the catalog came without `PinnedAt`, and any copy was used | The newest copy of each record is used, with its `PinnedAt` |
| The runbook for a read replica ended the repair of every group | `AddNonVoter` pinned, although only requested voters promote a non-voter | It sets `NonVoterAddedAt`, which drops only such a request |

**Tests.** `test/integration/manual_change_test.go`, `manual_change_scope_test.go`, `admin_pinning_test.go`, and the simulator's `checkPin`.
