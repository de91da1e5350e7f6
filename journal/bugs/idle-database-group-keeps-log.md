# Idle database groups kept a host full

Found by a model that tested the core. With one member down, a follower that had filled its volume with applied entries stayed full.

## Cause

When space is scarce, no log is kept for an absent member. But that limit of zero was compared with the growth since the checkpoint,
which is zero too in an idle group.

## Fix

A limit of zero keeps nothing.

**Cost.** The member then needs a snapshot, as documented.

**Test.** `TestIdleDatabaseGroupReleasesItsLogOnceSpaceIsScarce`.
