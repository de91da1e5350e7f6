# Checks that excused failures

A model that had written none of these checks reviewed them at 3c8ef8d.

## Made stricter

| Check | Change |
|---|---|
| The fleet dropped a session's repeated `Committed` reply | The checker sees every attempt, compares index and term, and allows one entry |
| The upgrade test sent no `Propose`, and excused `ErrSequenceExpired` | It sends renewals too, and excuses only the duplicate of a committed task |
| A lineage counted as forgotten once intact hosts had deleted it | Their tombstones count, so `term order` applies |
| A converged group could refuse the final calls as overloaded | It must serve them |
| One group without a majority excused the snapshot calls and leaked requests of all | The other groups must finish and release theirs |
| It also excused the byte counters and background tasks of all hosts | Only those of its members, and of hosts with its log |
| It excused every host that the catalog lists as stalled | Only the destination of its move, and its members without a vote |

## Exemptions that remain

These verdicts come from reading.

| Exemption | Verdict |
|---|---|
| A second group among lost hosts | Needed: hosts that return behind a partition cannot know of the declaration |
| A clone that a host of another incarnation admits | Needed: that host has no original to compare it with |
| New replica ids on an uninitialized host after a retired host ran | Wider than needed: it does not require that the two have met |
| The operator empties refused hosts and destroyed databases, deletes orphans, and forces destructions | Each needs lost data or a kept database. They are limits of the product, not impossibilities |
| Damaged replicas count for no majority | Needed, as in P4 |
| The byte counters and background tasks of a host whose group has lost its majority | Wider than needed: they are not counted by group |
| A `DestroyGroup` that succeeds beside a live lineage, once a catalog has been rebuilt | Wider than needed: it does not require that the lineage was forgotten |
| No third lost disk, `recover`, short `Peers`, or restore of a database | Gaps of the fault generator |
| The fleet does not bound the duration of reads | A gap: `ReadBarrier` has the bound of 2 ET too |
| 64 MiB of idle heap growth for each host | It hides any smaller leak |

## Tests that were loosened after they failed

The originals of the first six ran again.

| Commit | Result | Verdict |
|---|---|---|
| 047a60d | The restore with an absent voter passes | Restored. The audit still adopts a host that it moves, so it does not test a move without that |
| 3646246 | With 11 MiB available, the other group is refused for lack of space | It still is, but no longer because a snapshot tries the reserve. The log takes the last available space first, beside the space that is reserved for the large snapshot's successor. That is [a limit of capacity](capacity.md) |
| d46ef30 | 1 of 15 runs exceeds 80 ms, with 96 ms | No promise names 80 ms, but 150 ms is less strict. The cause is not traced |
| 6efbb97 | Host 5 reports that other voters have halted, without `ErrHalted` | The new text also matches that report, so nothing checks that host 5 halts. Whether it must is open |
| b0ca5e1 | Passes in 4 of 4 runs | The 60 s were a general timeout, and the plan took up to 61 s. The bound for each round finds a stall sooner. Accepted |
| 3ce9cc0 | Passes in 5 of 5 runs without the race detector | The original required a throughput of the machine. The case in virtual time keeps the bounds. Accepted |
| 18760b2 | | The reader's own pauses caused the failure, and the limit is unchanged. Accepted |
| 91d7eb6 | | It records a blocked `Apply`, for which the bound already allowed. Accepted |
| 276ab3a | | The original was wrong, but the new rule excuses every later eviction in that group, also of a session from after the restore |

## Seeds

The nine seeds that failed at fd99a5c still fail there, and pass at 3c8ef8d. That proves little, since a schedule changes with the code.
Each has a test that builds its state step by step:

| Seeds | Test |
|---|---|
| 7409459 | `TestFillTakesNoEmptyDirectoryForAReport` |
| 7019046, 91010331 | `TestRegression_CatalogThatCannotLeaveAJointMembershipIsRebuilt` |
| 7103177, 91008942 | `TestBacklogOfAHandoverIsNoOverload`, on two replicas outside the simulator. In two attempts at a script, the burst did not outlast the handover |
| 91029290, 91053493 | `TestRebuildReplacesASoleVoterWithACorruptSnapshot` |
| 91042487 | `TestRegression_RemovedReplicaWithADamagedSnapshotReleasesItsCalls` |
| 91172425 | `TestRegression_CloneOfALostHostOfFormat1IsRefused`. This error of the checker was still there at 7ceb638, where the seed passes |

These seeds fail at 3c8ef8d, and the last two at 97531ac:

| Seed | Failure | Cause |
|---|---|---|
| 200000761 | A restored host repeats an ignored report every 2 ET | An empty host has founded [a catalog that is not finalized](bugs/restored-catalog-not-finalized.md) |
| 230009346 | A snapshot transfer stays suspended | [Its group was destroyed](bugs/destroyed-group-keeps-its-transfer.md) |
| 220036107, and 240018922 of `TestStateMachineSeeds` | An emptied host is refused as lost | The symptom is that of [a repeated declaration](bugs/repeated-declaration-excludes-new-directory.md) |
| 240011358 and 240023610 of `TestStateMachineSeeds` | A leaving host is never decommissioned | The check was wrong. The host is the destination of a recorded move, which a sole voter without its database can neither begin nor rule out |
| 240024793 of `TestStateMachineSeeds` | A membership change does not finish without the catalog | The added host knows only [that the group's predecessor was destroyed](bugs/successor-cannot-add-former-member.md) |
| 300022805 | A converged leader refuses a call as overloaded | The check was wrong. A group without a majority held half of 8,000 bytes of memory, and the leader still held the check's previous entry. The check now waits up to 1 ET for its release, in that case only |
| 1000300013326 | Two lineages of a group commit | The simulated operator rebuilt the catalog on both sides of a partition, and each time named every host as lost. Each side thus gave up the other, which ran with its data: the README's issue of hosts that are only cut off. It still fails at 7ceb638. A second model confirmed this: the seed passes if the operator names no intact host during the faults. The generator is unchanged |

With the stricter checks, 3 of about 244,000 further seeds failed. None is traced: a catalog was rebuilt although no host had lost data,
`DestroyGroup` succeeded before its lineage had ended, and a converged host refused a call as overloaded.

Their seeds were not kept. The first two did not recur in about 150,000 seeds at 8dc98db and 45,000 at 7ceb638, selected or weighted for
rebuilds and destructions. A script gets the second message from a correct cluster: the caller is paused after the destruction, the id is
created again, and the check looks at the successor. That may have been the cause. The check is unchanged.

The weighted seeds found [a transfer that outlived its group](bugs/destroyed-group-keeps-its-transfer.md), and one open leak. A host ran an
empty, removed replica of a destroyed group. A move of the successor added the host and was cancelled within 2 ms, and the replica still
ran at the end of the run. It holds no entries. A test shows [the same symptom](bugs/empty-replica-keeps-a-stale-record.md).

Seed 9077 later showed a refusal as overloaded, which was correct. Followers had committed three rounds of the checker's own proposals before the leader
had stored any, so the group held 2,152 and the host 3,808 of 8,000 bytes. Each round now waits for the leaders' writes, and fails if
those take an election timeout. No refusal is excused.

Seed 12033 failed once, on an unpublished commit: a host used its id of the catalog after a rollback. The generator injects only
rollbacks that a peer can witness, but took an echo without a watermark for one. That directory had never joined the cluster.

## Scripts under other timing

With another `-script-stream`, these scripts failed.

| Script | Failures | Cause | Change |
|---|---|---|---|
| `TestControllersLeaveEachOtherAlone` | 5 of 360 streams | [A bug of the balancer](bugs/balancing-omits-recovering-hosts.md) | None to the script. All 360 pass |
| `TestF16_OneVotePerTerm` | 1 of 40 | It took a candidate of the catalog for one of its group | It selects the group. All 40 pass |
| `TestF15_FlowControlReturnsToZero` | 1 of 120 | It expected the snapshot 1 ET after a fault that delays frames by up to 3 ET | The 1 ET begins with the last delayed frame. 200 pass |
| `TestF26_SlowTransferCompletes` | 1 of 120 | A snapshot that was already being saved replaced the offered one, and the script counted the frames of both | It counts from that replacement |
| The same, after that change | 3 of 200 | Chunks shared frames, so the transfer was shorter than three snapshot intervals | A shorter step delay separates them. 200 pass |

## Tests on a saturated machine

`TestEveryReleasedFormatOpens` failed once. With `nice -n 19` on a core with six busy loops, it failed again: a duplicate's outcome was
`Unknown`, as after a call's timeout of 2 ET. The test now runs in virtual time, with the same files and assertions.

A `TestF01` case failed once on a time limit, and its message was not kept. Only `TestF01LeadershipFlapsWhileAJobCallsTheLibrary` runs in real
time. It passed on that core, in 106 s. Stopped for 2 s of every 2.15 s, it failed on the timeout of its `InitCluster`. The original cause
is not proved, and the test is unchanged.
