# Tests that fail at random

**Problem.** `.ci/run` has about 1,600 tests that depend on the schedule of goroutines, and runs each twice. One that fails in 3% of its runs
fails 6% of CI runs, and passes its author's ten trials three times in four.

**Method.** Each test ran in its own process, on prebuilt binaries, with 1, 2 or 8 threads and with the race detector. Cheap tests ran more often
than expensive ones. A test that failed once then ran hundreds of times, before and after its fix.

| Test | Before | After | Cause |
|---|---|---|---|
| `TestDestroyedGroupLeavesOnlyItsTombstone` | 4 of 24 | 0 of 56 | Test: bounded queues vary by 200 KB. It now averages four rounds |
| `TestF01FlapsLeaveNothingBehind` | 1 in CI; 277 to 520 KB of 524 | 0 of 40; at most 133 KB of 459 | Test: it counted the uncompacted log, and the runtime's caches for each processor |
| `TestEmptyHostDoesNotJoinARetiredClusterWhoseCatalogServes` | 19 of 400 | 0 of 400 | Product: [a rebuild stored its lost hosts late](bugs/retired-sole-voter.md) |
| `TestDeclareHostLostRefusesAHostThatReturnsWhileItWaits` | 10 of 300 | 0 of 500 | Test: `Close` ended at the instant of the probe's last poll |
| `TestDeleteGroupFreesFullVolumes` | 3 of 160 | 0 of 300 | Test: it did not expect a commit on a full follower |
| `TestLinkThatStallsRepeatedlyIsRelayedUntilItLosesNoSYN` | 48 of 8,000 | 0 of 8,000 | Test: it suspected the link before the frame was written |
| `TestStateMachineSeeds`, beyond CI's range | 1 of 4,000 | 0 of 3,000 | Product: [a staged snapshot was discarded](bugs/staged-snapshot-and-a-missing-volume.md) |
| `TestRecoverySeeds`, beyond CI's range | 1 of 6,000 | | Simulator: its operator ignored a correct refusal |

Tests of real processes failed only under the race detector, with less than about three cores for a cluster. So `.ci/run` gives
`cmd/termraft`, `internal/fleet` and `test/audit` a job of their own, one package at a time and at the highest priority.

## What did not work

- **Weighting by cost.** The worst test costs 5 s, and had passed its four runs when the cheap ones had hundreds. Run every test 20 times first.
- **A silent cut instead of `Close`** also removed the tie in the probe's test. But with the restart of the probe removed from the product, the test then
  failed in 1 of 20 runs instead of 17. Plant the defect before and after a change of a test.
- **Dismissing a narrow margin.** A build that recorded the operands of each assertion showed the flaps' heap at three standard deviations from its
  limit, among 2,078 assertions. It had never failed, and then failed in the next CI run.
- **More groups in one round** did not narrow the tombstones' figure (787 to 998 bytes), because the backlog of destructions grows with the round.
- **`setsid` for background load.** With autogroup scheduling, `nice` counts only within one session.

## An incomplete copy that was complete

`TestAdoptionAfterAStartGivesAnIncompleteCopyNoVote` failed 43 of 640 runs on several threads: the two other hosts served. All 43 had kept
the entry. The test damaged the frame in the segment but not its copy, so a start could restore it. With both damaged, 800 of 800 runs pass,
with the same assertions. Why only some starts restored the frame is not traced.

## An election of etcd/raft that outlasted its test

`TestKillShowsAsCommitGap` in the comparative benchmark once saw etcd/raft elect no leader in 3.5 s, which was all that its load and drain
allowed. A split vote is the likely cause. The load now lasts 10 s, with the same assertions.

## After the work on speed

The same method, on a loaded machine, with 2 to 32 threads. To confirm a race, the suspected order was forced before the fix.

| Test | Before | After | Cause |
|---|---|---|---|
| `TestOutdatedMemberLeavesNoEmptyReplicaOnAnotherHost` | 12 of 280 | 0 of 420 | Test: `HealAll` delivered the held destruction to host 8 before the next partition. It now heals one link |
| `TestCallEndsAlthoughItsStalledConnectionHasAWatch` | 1 of about 500; 64 of 90 with a delay in the reader | 0 of 180 with that delay | Product: a check of the monitor between the read of a heartbeat and its decoding reset the silence |
| `TestTunnelPassesSeveralRelays` | 5 of 1,900 | 0 of 8,000 | Product: `Transport.Close` did not wait for the goroutine that closed a tunnel's target |
| `TestCloseReturnsWhileUserCodeBlocks` | 1 of 6,000; 20 of 20 if the peer sends first | 0 of 36,000 | Test: the peer's connections arrived first, so no `Dial` blocked |
| `TestWatchWaitsForAStoppedReplicaIfTheOthersAreNotWatchable` | 3 of 4,000; 8 of 4,000 before the work on speed | 0 of 18,000 | Product: a watch read `ctx.Err` three times. If its context ended in between, it returned an opening's error instead |
| `TestWaitForALateReplyDoesNotDelayAFailover` | 16 of 1,200; 17 of 2,000 before the work on speed | 0 of 12,000 | A reply and a check of the monitor had the same instant. The reply now comes 1 µs later |

The last one showed [a delay in the client](bugs/failover-waits-for-a-long-stride.md). If a check falls between a completed call and the next attempt while the monitor keeps running,
`quietCount` is ahead of `stalledCheckCount`. The monitor then lengthens its stride one check before the failover, which comes up to 200 ms late.

`TestRecoverCommandWithTwoSurvivors` once timed out under the race detector, at a load average of 220 on 32 cores. The work on speed did not
slow it down: both versions at once on four loaded cores took 52, 70 and 33 s before, and 48, 71 and 35 s after.

## After the second round of fixes

The same method, with 2 to 32 threads on a loaded machine, and with the race detector on one thread.

| Test | Before | After | Cause |
|---|---|---|---|
| `TestBurstOnSlowDisksCommitsWhole`, each case | 22 of 250 | 0 of 376 | Product: [the host's window](host-window.md) took a second sync for a queue |
| `TestRollbackToAnEnrolledReplicaHaltsOneSideAndDeletesNothing` | 8 of 1,032 | 0 of 586 | Product: [a leader was elected before its replay](bugs/leader-elected-before-its-replay.md) |
| `TestOnsetOfAFloodFailsNoHighCall`, large entries | 2 of about 1,000 | 0 of 806 | Product: [an overlapping write passed for a slow sync](bugs/overlapping-write-measures-the-sync.md) |
| `TestSlowHostHandsOverWithinTwoSecondsAndGetsNoGroupBack`, on other streams | 4 of 24 | 0 of 24 | Test: [its pauses could cause a suspicion](bugs/pause-without-penalty.md) |
| `TestBacklogOfAnOutageIsSentAsTheHostAnswers` | 5 of 1,400 | 0 of 1,261 | Test: it counted a lookup of the group, to which the backlog's limit does not apply |
| `TestSeeds`, seed 18762 | 1 of 18,762 seeds | passes | Simulator: it erased an unsealed frame before that of a failed write. See below |

The flood's margins were wide in 12 runs, and hid its rare failure. That came only with 32 threads on contended cores: 394 runs with two
threads all passed. Its cause, the wrong estimate, showed in half of the runs, so that count proves the fix better than the passes do.

In seed 18762 a write had stored its frame, but not its seal. The simulator then erased the frame before it as an unsealed tail, which is damage within the log.
The host reported that, and so gave up its replica ids. The audits accepted that outcome, but the check of a real start did not. Both now accept it only if a failed or
unfinished write has followed the erased frames. The start had kept
9 of 19 entries, probably because the last frame had relocated those, and recovery prefers what follows the damage. The peers refilled the others.

## After the third round of fixes

| Test | Before | After | Cause |
|---|---|---|---|
| `TestLaggingReaderKeepsItsLogWhileAMemberIsDown` | 1 in CI; 3 of 303 | 0 of 600 | Test: its reader began at the zero position, in a group that had had no reader. See below |
| `TestAdoptDataDirWorksAfterAStartWithoutQuorum` | 2 of 317; 16 of 16 with writes of 120 ms | 0 of 300; 0 of 16 | Test: a follower had applied its first entries but not stored them, and `Close` waits only 30 ms for that. Its copy was empty |

The first command made a checkpoint due before it was applied, so the checkpoint covered only the three entries of the elections. Every member had stored those,
and `iter.Pull2` opens the reader only at the first `next`, so nothing held them. The reader now begins after a command that the absent member lacks.
With the original bug planted in `releaseLog`, the test fails in 20 of 20 runs.
