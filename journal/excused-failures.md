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

## Exemptions that remain

These verdicts come from reading.

| Exemption | Verdict |
|---|---|
| A second group among lost hosts | Needed: hosts that return behind a partition cannot know of the declaration |
| A clone that a host of another incarnation admits | Needed: that host has no original to compare it with |
| New replica ids on an uninitialized host after a retired host ran | Wider than needed: it does not require that the two have met |
| The operator empties refused hosts and destroyed databases, deletes orphans, and forces destructions | Each needs lost data or a kept database. They are limits of the product, not impossibilities |
| Damaged replicas count for no majority | Needed, as in P4 |
| A host's byte counters and background tasks, and stalled moves, once a group has lost its majority | Wider than needed: they are not counted by group |
| No third lost disk, `recover`, short `Peers`, or restore of a database | Gaps of the fault generator |
| The fleet does not bound the duration of reads | A gap: `ReadBarrier` has the bound of 2 ET too |
| 64 MiB of idle heap growth for each host | It hides any smaller leak |

## Tests that were loosened after they failed

The originals of the first six ran again.

| Commit | Result | Verdict |
|---|---|---|
| 047a60d | The restore with an absent voter passes | Restored. The audit still adopts a host that it moves, so it does not test a move without that |
| 3646246 | With 11 MiB available, the other group is refused for lack of space | The original shows a real limit: a snapshot that tries the reserve stops the host's commands meanwhile. Open |
| d46ef30 | 1 of 15 runs exceeds 80 ms, with 96 ms | No promise names 80 ms, but 150 ms is less strict. The cause is not traced |
| 6efbb97 | Host 5 reports that other voters have halted, without `ErrHalted` | The new text also matches that report, so nothing checks that host 5 halts. Whether it must is open |
| b0ca5e1 | Passes in 4 of 4 runs | The 60 s were a general timeout, and the plan took up to 61 s. The bound for each round finds a stall sooner. Accepted |
| 3ce9cc0 | Passes in 5 of 5 runs without the race detector | The original required a throughput of the machine. The case in virtual time keeps the bounds. Accepted |
| 18760b2 | | The reader's own pauses caused the failure, and the limit is unchanged. Accepted |
| 91d7eb6 | | It records a blocked `Apply`, for which the bound already allowed. Accepted |
| 276ab3a | | The original was wrong, but the new rule excuses every later eviction in that group, also of a session from after the restore |

## Seeds

The nine seeds that failed at fd99a5c still fail there, and pass at 3c8ef8d. That proves little, since a schedule changes with the code.
These seeds fail at 3c8ef8d, and the last two at 97531ac:

| Seed | Failure | Cause |
|---|---|---|
| 200000761 | A restored host repeats an ignored report every 2 ET | An empty host has founded [a catalog that is not finalized](bug-restored-catalog-not-finalized.md) |
| 230009346 | A snapshot transfer stays suspended | [Its group was destroyed](bug-destroyed-group-keeps-its-transfer.md) |
| 220036107, and 240018922 of `TestStateMachineSeeds` | An emptied host is refused as lost | The symptom is that of [a repeated declaration](bug-repeated-declaration-excludes-new-directory.md) |
| 240011358 and 240023610 of `TestStateMachineSeeds` | A leaving host is never decommissioned | The check was wrong. The host is the destination of a recorded move, which a sole voter without its database can neither begin nor rule out |
| 240024793 of `TestStateMachineSeeds` | A membership change does not finish without the catalog | The added host knows only [that the group's predecessor was destroyed](bug-successor-cannot-add-former-member.md) |
| 300022805 | A converged leader refuses a call as overloaded | The check was wrong. A group without a majority held half of 8,000 bytes of memory, and the leader still held the check's previous entry. The check now waits up to 1 ET for its release, in that case only |
| 1000300013326 | Two lineages of a group commit | The simulated operator rebuilt the catalog on both sides of a partition, and each time named every host as lost. No host can detect that. The generator is unchanged |

With the stricter checks, 3 of about 244,000 further seeds failed. None is traced: a catalog was rebuilt although no host had lost data,
`DestroyGroup` succeeded before its lineage had ended, and a converged host refused a call as overloaded.

Seed 12033 failed once, on an unpublished commit: a host used its id of the catalog after a rollback. The generator injects only
rollbacks that a peer can witness, but took an echo without a watermark for one. That directory had never joined the cluster.

## Scripts under other timing

With another stream of random numbers, these scripts failed. Only the second was changed.

| Script | Failures | Cause |
|---|---|---|
| `TestControllersLeaveEachOtherAlone` | 1 of 60 streams | Three healthy hosts lower their priority when all round trips rise at once. They regain it at different ticks, and the balancer makes one needless handover |
| `TestF16_OneVotePerTerm` | 1 of 40 | It took a candidate of the catalog for one of its group. It now selects the group, and passes in all 40 |
| `TestF15_FlowControlReturnsToZero` | 1 of 9 | Its flaky links delay frames by up to 3 ET, and it expects the snapshot within 2 ET |
| `TestF26_SlowTransferCompletes` | 1 of 9 | Repeated requests for delayed chunks exceed the script's 25 frames |
