# A follower whose snapshots kept failing filled its host, and never caught up

Found by a model that tested the core. `StateMachine.Snapshot` of one group returned an error on one follower. That host's volume
filled, and a healthy group still got `ErrDiskFull` there after the load had ended. A blocked `WriteTo` filled it too.

## Causes

1. Only a halted, failed or blocked applier asked for its leader's snapshot to shorten its log.
2. Saves and transfers shared one retry time. A save that failed once in each election timeout so made the replica ignore every
   offer. Even with ample space, it never caught up once it needed a snapshot.

## Fix

Transfers have their own retry time. A follower whose last save failed, or whose view has written nothing for 10 election timeouts,
asks for its leader's snapshot once the host has no headroom and this log exceeds the available space.

**Tests.** `TestFollowerThatCannotSaveSnapshotsLeavesSpaceToOtherGroups` and `TestFollowerThatCannotSaveSnapshotsCatchesUpFromOne`.

**Cost.** One transfer each time that the log has nearly filled the volume. If the leader cannot save either, the request stays open,
so that follower cannot take over by a transfer. That now begins one headroom before its host is full.

## Rejected

Asking when the log exceeds the available space, or at twice the headroom. With `Snapshot` failing on all hosts, both made leadership
transfers time out while space was left. `TestGroupThatCannotSaveSnapshotsServesWhileItHasSpace` shows that.

## Later

A state that had grown by more than the remaining space was still refused. The follower now [asks earlier](../space-ledger.md), with a message
that does not mark it as unhealthy.
