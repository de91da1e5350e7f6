# The losses and wrong answers that remain around operators, copies and divergence

The README said that no open bug loses data or gives a wrong answer. That held only because the manual counted the cases below as outside the fault
model. One model went through each, a second checked its arguments, and a third tried the fixes that the second had named. Each case has one verdict:

| Verdict | Meaning |
|---|---|
| Fixed | The linked entry has the fix and its tests |
| Impossible | Two runs give the acting hosts the same disks, flags and messages. One run requires an action that loses data in the other |
| Requested | The operator's or the caller's own statement is false, or asks for the loss, and the command says so |
| Open | A fix exists in principle. The section says what was tried, or that nothing was |
| No wrong answer | Every result is true, but the promise is narrower than the brief's wording |

"Refuse instead of guessing" is no way out of an impossible case: the other run has a healthy majority after crashes, cuts or wiped disks, and must serve.
The tests that this page names are expected to fail, unless it says otherwise. Most are in `test/integration/known_loss_test.go`.

## Rollbacks

### One rolled-back volume: impossible

Host 2 is down. (a) Hosts 1 and 3 crash. (b) They first commit an entry, and the volume of host 3 then returns to its bytes of (a). Hosts 2 and 3
start, and cannot reach host 1. They must serve in (a), and must not in (b). One rollback suffices.

No stored fact helps, because it would be on the volume. A counter outside the volume would, such as a TPM's. That is hardware which the library cannot
assume, and a snapshot of a virtual machine rolls it back too. [Waiting for every member was built](bugs/unwitnessed-rollback.md), and stalled (a).

Test: `TestRollbackOfOneVolumeLosesNoCommittedEntry`.

### `rsync --inplace` or `cp -a` over the directory: open

The name of the progress marker reveals such a restore, unless the marker has not moved since the copy. It moves at least every 256 frames and at each clean stop.
So the case needs a recent copy of a running host, and then a kill.

| Attempt | Result |
|---|---|
| Rename the marker before each acknowledgement, which closes the gap | Measured outside the library, on ext4: a synced write of 4 KiB took 135, 149 and 137 µs with a rename, against 114, 100 and 101 µs (medians of 2,000). That is 18 to 49% of every write, so it was not built |
| Withhold the votes after a change of the inodes' change times | Rejected on paper. `chown -R` changes the same, and the manual promises that it costs no vote. Kubernetes' `fsGroup` can run it at each start, so a crash would stall a healthy majority |

### A conflict whose witness did not know that its entry was committed: impossible

Host 3 leads, and host 1 stores its entry. (a) Host 3 crashes before it has stored the entry itself. (b) It commits the entry, tells only its caller,
and is rolled back. Host 1 has the same log in both, and must give the entry up for a later leader's in (a).

### A conflict in terms that the leader has compacted: open

[It is fixed for an absence of up to 256 terms](bugs/snapshot-overwrites-a-conflict.md). After more, or if the witness was removed from the group meanwhile, it still
installs the snapshot. Declining would stall every voter that returns after so long. The witness could first move its log to the quarantine. That was not built: the log
shares its segments with all groups, so it needs an export on the path of each such catch-up, and no later check could justify deleting that.

## Statements of the operator

### Hosts that are named as lost, and are only cut off: requested

(a) The hosts are destroyed. (b) They run behind a partition. The survivor gets the same command and no message in both, and serving in (a) is the command's
purpose. For the named hosts, (b) equals the failure of a minority. That holds for `recover --lost`, `catalog rebuild --lost` and `declare-lost`.
The step is refused if a named host answers with its data. [Once the sides meet](bugs/recovery-beside-cut-off-hosts.md), the named hosts stop and keep their data.

Test: `TestRecoveryBesideHostsThatAreOnlyCutOffLosesNoCommittedEntry`.

### `init` on an emptied host that is cut off: requested

The host has the directory, the flags and the silence of a new cluster's first host, and the operator has asked for a new cluster.
[The entry](bugs/init-on-an-isolated-host.md) has what is detected.

Test: `TestInitOnAnEmptiedHostThatIsCutOffBeginsNoSecondCluster`.

### `adopt --confirm` on an outdated copy, or beside its original: requested

The flag states that the directory is the current and only one. A peer that knows better still takes its votes, and one that reaches the original
refuses it. Without such a peer, it is the rollback above, or the move that the command exists for.

An attempt made an adopted directory wait for every voter, as a restored one does. The test below then passed, but three others failed, among them the documented move
after which one host is left behind. A second flag could waive the wait, but it would state what `--confirm` already does. The attempt was not kept.

Test: `TestAdoptionOfAnOutdatedCopyLosesNoCommittedEntry`.

### `--skip-hosts`: requested

Without the flag the command refuses. The flag states that the group has not moved to the silent host, which
[no reachable host can know](bugs/restore-misses-unrecorded-voters.md). It cannot waive a majority of the known voters.

Test: `TestGroupThatHasMovedToASkippedHostDoesNotServeTwice`.

### `groups destroy --force` beside a disconnected majority: requested

The operator asks for the deletion of all the group's data, without the group's consent, and the help says what follows. Without the flag the group first commits its end.
The disconnected majority sees only that other hosts are silent. To stop, it would need a lease from the catalog, and then a lost catalog would stop every group.

A returning replica whose log has grown could keep its data. That was not built. The catalog does not follow a group's last index, and the majority could not be asked for it.
So nothing tells a write after the command from one before it, and every returning replica would keep what the operator has asked to delete.

Test: `TestGroupThatIsDestroyedByForceAcknowledgesNoWrite`.

### Recovery commands that give up entries: requested

`recover`, `accept-loss`, `restore`, `restore-group`, `--last-index` and `backup --allow-stale` exist to continue without some entries. Nothing can count those that only lost hosts had:
the survivor's disk, or the backup, is the same whether they committed no further entry or a million. Those that `--last-index` drops from a backup, and those of a
group that has committed its end, could be counted, and are not. The commands name the last index that is kept.

After `recover`, a group has one voter until its learners have caught up. A write in that time is on a majority of the voters, as promised, and is
lost with the survivor's disk. [`status --wait healthy` waits for the second voter](bugs/healthy-with-one-copy.md).

Test: `TestRecoveryLosesNoEntryThatOnlyTheLostHostsHad`.

### A recovery of a destroyed group: impossible without a witness

If no survivor has stored the destruction, the survivors' disks are those of a run without it. [A survivor's copy of the catalog suffices](bugs/recovered-destroyed-group-serves.md),
unless the operator has skipped that host.

Test, in `recover_destroyed_group_test.go`: `TestRecoveryDoesNotReviveAGroupWhoseDestructionNoSurvivorHasStored`.

## Retired clusters and copies

### An empty host beside retired hosts that have met their successor: open

[Two fixes](bugs/retired-hosts-forget-their-successor.md) each stalled a healthy majority, and were undone. The second looks repairable.

Tests: `TestEmptyHostDoesNotJoinRetiredHostsThatHaveMetTheirSuccessor`, `TestEmptyPeersAreNoEvidenceForRetiredHosts`.

### An empty host beside retired hosts that have not: impossible

They and the empty host have the disks, flags and messages of a run in which no successor exists, and there a replaced disk must rejoin. Only another flag separates the runs.
A new `ClusterID` is that flag, and an incarnation in the configuration would be a second one like it. Refusing a default id at `init` would not keep anybody from repeating another.

Test: `TestEmptyHostDoesNotJoinRetiredHostsThatHaveNotMetTheirSuccessor`.

### A drill's copy that writes to its original: requested

By default a directory at a new address serves nothing. A write to the original needs all of: `RejoinAtNewAddress` or an adoption without `--new-cluster-id`; a route
to an original, such as its address in `Peers`; and no answer from the copy's own original. Those are the bytes, flags and messages of a moved volume, whose
rejoining the flag asks for.

| Attempt | Result |
|---|---|
| `RejoinAtNewAddress` refuses if `Peers` also has an unknown address for another host, since a drill moves several hosts at once | Built, and removed. The copy of one host still wrote to the original. It also refused the second of two hosts that automation moved in turn with unchanged `Peers`, which works without it |
| Rejoin only a directory that has stored its drain | Rejected on paper. An image has that record too, and automation moves volumes after crashes |
| Remove the flag | That is the default. Programs that set it would need a command for each move |

Test: `TestCopyWithRejoinAtNewAddressDoesNotWriteToTheOriginal`.

### An image at its original's address: impossible

Where no peer reaches the original, it equals a restart.

### The database of a copy beside the original's log: fixed

[Each snapshot records the tag of the replica's own database.](bugs/forgotten-term-admits-a-copy.md)

### The same beside a snapshot that records no tag: open

That is one of release 0.5.0 or from a peer, until the replica takes its next, or one of a database that 0.4.0 wrote last. The log has forgotten the term of the tag, and nothing else
describes the replica's own database. Two attempts to infer it stalled healthy groups. A checkpoint at the first start of 0.6.0 would limit the case to that start, and was not built.

Test, in `database_history_test.go`: `TestDatabaseOfACopyIsRefusedBesideACheckpointOfAnEarlierRelease`.

## Fencing tokens

Terms restart at 1 only after `init`, which is a new cluster. A rebuilt catalog uses the clock. A true `--used-term` [covers later groups too](bugs/later-group-lowers-terms.md),
and [cannot exceed a JSON number by accident](bugs/used-term-exceeds-53-bits.md).

### `--trust-clock` after a run whose clock or `--used-term` was ahead: requested

The command refuses without one of the two flags, and [nothing else orders the runs](bugs/terms-after-a-clock-that-was-ahead.md).

Test: `TestRestoreWithTrustClockExceedsTheTermsOfOneWhoseClockWasAhead`.

### `catalog rebuild` forgets a `restore-group` whose terms were ahead of the clock: impossible

It matters if all that group's hosts are lost, and `groups create` uses the id. [`restore-group` announces such a term](bugs/rebuild-forgets-restored-terms.md), so one survivor that has heard it
suffices. Otherwise host 1 is down, and (a) nothing happens, or (b) `restore-group --used-term --skip-hosts 1` runs. The other hosts are then lost, and host 1 has the same disk in both.
The same holds for the terms of a `recover`. A required flag of `catalog rebuild` would break its callers, and only turn this case into the previous one.

Test: `TestSuccessorOfAForgottenGroupExceedsTheUsedTermOfItsRestore`.

### Re-creations of an id after the backup: open

Each adds a second of the clock to the id's terms. [A backup has the earlier ones.](bugs/backup-omits-destroyed-terms.md) Later ones matter if the restore comes within that many seconds.

An attempt added a millisecond instead. It was not kept, because several rules of the catalog and of `recover` tell a group from its predecessor by
a jump of half a million, and keep or refuse old logs by that. Each would first need a stored fact instead, and the new step a finalization. Delaying a re-creation until the clock has
caught up would allow only one a second.

Test: `TestRestoreExceedsTheTermsOfRecreationsAfterTheBackup`.

### A rollback of every host to 0.5.0 after `--used-term`: fixed

[The catalog's term now carries the bound](bugs/later-group-lowers-terms.md) through that release, which deletes it from the registry. That covers a recovery of the catalog. A restore finalizes protocol 7, so 0.5.0 refuses its directories.

### The same after a recovery that has left the catalog alone, or a later rebuild: open

The catalog's term is low then. A fix needs another record that 0.5.0 keeps, or finalizes protocol 7 offline, which forbids the rollback. Neither was built. No fix reaches a group that
0.5.0 itself creates.

## Divergence

All of these need an `Apply` that is not deterministic, a `Snapshot` that omits a field, or damaged memory.

### No majority of hashes: fixed until a restart

[The replicas refuse reads and commands.](bugs/disputed-replicas-keep-serving.md) So a dispute also adds no commands to the log that holds its evidence. That log stays until space is
scarce, and a disputed replica declines every unconfirmed snapshot, so it needs no quarantine. A replica that restarts forgets the dispute, and serves again while its objector is down.

Test, in `known_divergence_test.go`: `TestDisputedReplicaServesNoReadAfterARestartWithoutItsObjector`.

### A diverged leader's unconfirmed snapshot, without a dispute: impossible

[The argument](confirmed-snapshots.md#why-the-log-stays-beside-an-unconfirmed-copy): once no host has the entries, a returning replica cannot tell a correct snapshot from a
wrong one. The correct voter is down until then, so no host has seen a dispute, and a rule for disputes never applies. Both ways to refuse were built, and run on the simulator's tests of confirmation.

| Attempt | Result |
|---|---|
| Never send an unconfirmed snapshot | 11 tests fail. With one voter down and another in need of a snapshot, the group "commits nothing within 5s". One of those tests has no diverged replica |
| Never free the log beside an unconfirmed copy or in a dispute | The last correct state survives. But with one voter down, another rebuilt and no divergence, the volume fills: after 131 s of simulated time, proposals fail for lack of space. That stops every group of the host |

Both stall a healthy majority after a crash and a lost disk. So the log stays only until space is scarce, or up to its ordinary bound on a volume of unknown size. A copy counts as a
vote only until the upgrade to 0.5.0 is finalized, which the next upgrade requires.

Test, in `internal/sim`: `TestWrongStateDoesNotReplaceTheLastCorrectOneAfterItsLogIsFreed`.

### Wrong answers until the next check: open

Each answer could wait until a majority has had the replica's hash at its index. That is a hash and a round trip for each call, and a group with one slow replica of two running ones
would answer at that pace. It was not built.

Tests: `TestDivergedReplicaServesNoReadBeforeTheNextHashCheck`, and `TestWatcherOfADivergedReplicaIsResetOnACorrectOne` for a watcher that keeps such an answer.

### A wrong majority: impossible

The hosts see the same hashes as when the minority is wrong. The minority keeps its state.

Test, in `known_divergence_test.go`: `TestMajorityWithAWrongStateServesNoRead`.

### `pebblestore` has no hash: impossible

A hash of the stored values, or a chained one of each entry's operations, compares bytes. (a) A new version of the program writes an equivalent encoding, or omits a redundant write.
(b) It writes a wrong value. The library sees different bytes in both, and halting in (a) would stop correct replicas in a rolling upgrade. Only the program knows what its state means,
so a type that embeds the store can implement `HashState`. No chained hash was built. `TestDivergedStoresHaveDifferentHashes` is expected to fail.

## Backups

### Groups that exchange items: open

Each group is copied at its own moment. The backup has every write from before its start, as promised, but a restore can hold the second half of a move between groups
without the first, or the reverse, and reports no error. The library does not see which commands belong together.

Up to eight groups are captured in one round already. With two groups on three hosts in one process and eight movers, none of 24 backups had a second half without its first.
So one round for all groups would help. None of these was built:

| Design | Obstacle |
|---|---|
| Fix all indexes first, and copy each group's earlier snapshot with the log up to its index | A database has no earlier state. A restore holds every group's log in memory |
| Store all snapshots first | They are captured only as fast as they are written, and every database would need its size again at the same time |
| Copy as now, fix all indexes last, and append each group's log up to its index | The best: it covers databases, and adds only the entries of the backup's own duration. It needs a new record in the format, and a hold on every group's compaction |

Even one instant loses an item that is in neither group, unless the program's moves survive a crash.

Test: `TestBackupCapturesAllGroupsAtOneInstant`.

## Calls

### A job's entry that commits after its term: impossible

(a) The leader has counted a majority for the entry, answered `Committed`, and crashed. (b) It has crashed before that. The successor has the same log and messages in
both, and must commit the entry in (a). It does so before any read, command or job of its own term, and the caller never gets `NotLeader` for it. So no answer is wrong.

### A deposed job's calls elsewhere: impossible

Another group's log cannot check this group's term without a transaction across both, and the library does not see outside actions. A call with neither the `Term` nor the
job's context cannot be told from one outside the job. So a deposed job can still act there, unless the receiver checks the term as a token.

Test: `TestDeposedJobCannotProposeToAnotherGroup`.

### `NotLeader` from `remote` for a request that is in the log: no wrong answer

An earlier attempt may have been appended under a session that was evicted first. No state machine gets that entry, and `ReadEntries` omits it. So the caller
can do exactly what "never appended" allows, and send the command again.

### An HTTP proposal without `Idempotency-Key`: impossible

A repeated request has the bytes of a new command, so only the caller can tell them apart. The server could refuse every request without a key, which breaks today's callers.

Test, in `remote`: `TestRepeatedHTTPProposalWithoutAKeyIsAppliedOnce`.

### A late renewal of a scheduler's lease: open

A renewal has no lease clock, so a late copy equals a new one, and postpones an expiry by up to a lease. See [its entry](bugs/scheduler-late-copy.md).

Test, in `scheduler`: `TestLateRenewalDoesNotPostponeAnExpiry`.

### `OperationProposeIdempotent`, and reads with `MinIndex`: requested

The first is the caller's statement that a second application is harmless, even after later commands. The second asks for any state from that index on. The Go client's
defaults apply a command at most once, and read linearizably.
