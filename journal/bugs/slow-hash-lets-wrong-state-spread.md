# A slow hash let a diverged leader's snapshot spread

Found by a model that reran the limits which the documents admitted. With a `HashState` of 1.2 election timeouts on the correct
follower, the leader copied its wrong state to the third voter, and the correct replica halted. Before the finalization of an
upgrade, `WaitReady` passed although a voter had objected.

## Cause

The detector kept only the latest check, ignored an objection after half an election timeout, and took silence in the next check for
its withdrawal.

## Fix

It keeps up to 16 open checks, and judges each when its hashes arrive. An objection stands until a majority decides, or its voter
agrees, leaves or asks for a snapshot. If the caught-up voters can commit a check, the snapshot waits for their hashes.

Waiting for them without a bound was rejected on paper: a halted voter never answers, and the leader cannot tell it from a slow one.
The bound is the check interval, which a hash must beat anyway to keep up.

**Cost.** Beside a halted voter, another replica gets its snapshot up to 10 election timeouts later. The group commits meanwhile.

**Tests.** `TestDivergedLeaderSendsNoSnapshotWhileAHashIsSlow`, `TestLateObjectionKeepsARestoredStateUnconfirmed`,
`TestSlowReplicaIsJudgedByAnEarlierCheck`. `TestSnapshotIsSentAlthoughAHaltedVoterSendsNoHash` checks the bound.

## Why the rest seemed impossible

A wrong state was still copied if no other voter answered in time, or if the group needed the receiver to commit. Each case has two
runs that are equal for the leader and the receiver, and that seemed to need opposite decisions.

| The leader sees | One run | The other run | It chooses |
|---|---|---|---|
| The third voter is down | The leader has diverged since the last check | It is correct, and a majority must commit | To send |
| The third voter sends no hash for 10 ET | Its hash is slow, and would object | Its `Apply` is blocked for good | To send |
| The third voter objects, and then fails | The leader is wrong | The objector was wrong | To wait, since one state is known to be wrong |

That was wrong: sending the [last confirmed snapshot](../confirmed-snapshots.md) is right in both runs. See
`TestDivergedLeaderSendsNoSnapshotWhileTheOtherVoterIsDown` and `TestVoterCatchesUpAfterTheLeadersObjectorHasCrashed`.
