# The losses and wrong answers that remain around operators, copies and divergence

The README said that no open bug loses data or gives a wrong answer. That held only because the manual counted the cases below as outside the fault
model. A model went through each, to fix it or to show why it stays. There are four verdicts:

| Verdict | Meaning |
|---|---|
| Impossible | Two runs give the acting hosts the same disks, flags and messages. One run requires an action that loses data in the other |
| Requested | The operator's or the caller's own statement is false, or asks for the loss, and the command says so |
| Open | A fix exists in principle, and is not built |
| No wrong answer | Every result is true, but the promise is narrower than the brief's wording |

"Refuse instead of guessing" is no way out of an impossible case: the other run has a healthy majority after crashes, cuts or wiped disks, and must serve.
Unless a section says otherwise, its tests are in `test/integration/known_loss_test.go`, and are expected to fail.

## One rolled-back volume: impossible

Host 2 is down. (a) Hosts 1 and 3 crash. (b) They first commit an entry, and the volume of host 3 then returns to its bytes of (a). Hosts 2 and 3
start, and cannot reach host 1. They must serve in (a), and must not in (b). One rollback suffices.

No stored fact helps, because it would be on the volume. A counter outside the volume would, such as a TPM's. That is hardware which the library cannot
assume, and a snapshot of a virtual machine rolls it back too. `rsync --inplace` and `cp -a` over the directory change only the inodes' change times,
as `chown -R` does. [Waiting for every member was built](bugs/unwitnessed-rollback.md), and stalled (a).

Test: `TestRollbackOfOneVolumeLosesNoCommittedEntry`.

## Conflicts after that rollback that nobody reports: one impossible, one narrowed

- **The witness did not know that its entry was committed: impossible.** Host 3 leads, and host 1 stores its entry. (a) Host 3 crashes before it has stored the entry itself.
  (b) It commits the entry, tells only its caller, and is rolled back. Host 1 has the same log in both, and must give the entry up for a later leader's in (a).
- **The conflict lies in terms that the leader has compacted: narrowed.** [The group now keeps the starts that a member may lack](bugs/snapshot-overwrites-a-conflict.md),
  so the witness halts and keeps its entry. It still installs the snapshot after more than 256 terms of absence, or if it was removed from the group meanwhile.

## Hosts that are named as lost, and are only cut off: requested, and impossible

(a) The hosts are destroyed. (b) They run behind a partition. The survivor gets the same command and no message in both, and serving in (a) is the command's
purpose. For the named hosts, (b) equals the failure of a minority. That holds for `recover --lost`, `catalog rebuild --lost` and `declare-lost`.
The step is refused if a named host answers with its data. [Once the sides meet](bugs/recovery-beside-cut-off-hosts.md), the named hosts stop and keep their data.

Test: `TestRecoveryBesideHostsThatAreOnlyCutOffLosesNoCommittedEntry`.

## `init` on an emptied host that is cut off: requested, and impossible

The host has the directory, the flags and the silence of a new cluster's first host, and the operator has asked for a new cluster.
[The entry](bugs/init-on-an-isolated-host.md) has what is detected.

Test: `TestInitOnAnEmptiedHostThatIsCutOffBeginsNoSecondCluster`.

## An empty host beside a retired cluster with the same id: open

[A record of having met the successor stalled a rejoin, and was undone](bugs/retired-hosts-forget-their-successor.md). Retired hosts that have not met it and the empty host have the
disks and messages of a run in which no successor exists, and a replaced disk must rejoin.

Test: `TestEmptyHostDoesNotJoinRetiredHostsThatHaveNotMetTheirSuccessor`.

## `adopt --confirm` on an outdated copy, or beside its original: requested

The flag states that the directory is the current and only one. A peer that knows better still takes its votes, and one that reaches the original
refuses it. Without such a peer, it is the rollback above, or the move that the command exists for.

Test: `TestAdoptionOfAnOutdatedCopyLosesNoCommittedEntry`.

## A drill's copy that writes to its original: requested, and impossible

By default a directory at a new address serves nothing. A write to the original needs all of: `RejoinAtNewAddress` or an adoption without `--new-cluster-id`; a route
to an original, such as its address in `Peers`; and no answer from the copy's own original. Those are the bytes, flags and messages of a moved volume, whose
rejoining the flag asks for. An image at its original's address, where no peer reaches the original, equals a restart.

| Attempt | Result |
|---|---|
| `RejoinAtNewAddress` refuses if `Peers` also has an unknown address for another host, since a drill moves several hosts at once | Built, and removed. The copy of one host still wrote to the original. It also refused the second of two hosts that automation moved in turn with unchanged `Peers`, which works without it |
| Rejoin only a directory that has stored its drain | Rejected on paper. An image has that record too, and automation moves volumes after crashes |
| Remove the flag | That is the default. Programs that set it would need a command for each move |

Test: `TestCopyWithRejoinAtNewAddressDoesNotWriteToTheOriginal`.

## `--skip-hosts`: requested

Without the flag the command refuses. The flag states that the group has not moved to the silent host, which
[no reachable host can know](bugs/restore-misses-unrecorded-voters.md). It cannot waive a majority of the known voters.

Test: `TestGroupThatHasMovedToASkippedHostDoesNotServeTwice`.

## Fencing tokens: one requested, the rest open

- **`--trust-clock` after a run whose clock or `--used-term` was ahead: requested, and [impossible](bugs/terms-after-a-clock-that-was-ahead.md).** The command
  refuses without one of the two flags. A true `--used-term` [now covers later groups too](bugs/later-group-lowers-terms.md).
- **Terms restart at 1** only after `init`, which is a new cluster. The manual said that the loss of all catalog copies suffices, but a rebuilt catalog uses the clock.
- **`catalog rebuild` forgets a `restore-group` whose terms were ahead of the clock, all that group's hosts are lost, and `groups create` uses the id: narrowed.** If no survivor
  has those terms, the operator has still stated nothing false, because neither command takes `--used-term`. A fix makes `catalog rebuild` require one of the two flags, which breaks
  every caller of `RebuildCatalog`. The same holds for the terms of a `recover` of which no survivor of the rebuild has heard.

  [`restore-group` now announces such a term](bugs/rebuild-forgets-restored-terms.md), so one survivor that has heard it suffices. For the rest,
  no fix works without such a statement. Host 1 is down, and (a) nothing happens, or (b) `restore-group --used-term --skip-hosts 1` runs. The other hosts are
  then lost, and host 1 has the same disk in both. A required flag would therefore only turn this case into the first one. It was not built.

- **Each re-creation of an id adds a second of the clock to its terms: narrowed.** [A backup now has those terms](bugs/backup-omits-destroyed-terms.md). Re-creations after the
  backup remain, if the restore comes within that many seconds. A group that has ended its own log could continue from its last term instead, which changes the catalog's rules.
- **A rollback of every host to 0.5.0 deletes the bound of `--used-term`: open.** That release rewrites the registry without it. `recover --finalize` does not help, since it finalizes
  only protocol 6. A fix finalizes protocol 7 offline, or stores the bound in a record that 0.5.0 keeps. Neither was built.

Tests: `TestRestoreExceedsTheTermsOfRecreationsAfterTheBackup`, `TestUsedTermOfARecoveryOutlastsARollbackOfTheRelease`, `TestRestoreWithTrustClockExceedsTheTermsOfOneWhoseClockWasAhead`, `TestSuccessorOfAForgottenGroupExceedsTheUsedTermOfItsRestore`.

## `groups destroy --force` beside a disconnected majority: requested, and impossible

The operator asks for the deletion of all the group's data, without the group's consent, and the help says what follows. Without the flag the group first commits its end.
The disconnected majority sees only that other hosts are silent. To stop, it would need a lease from the catalog, and then a lost catalog would stop every group.

Test: `TestGroupThatIsDestroyedByForceAcknowledgesNoWrite`.

## Recovery commands that give up entries: requested

`recover`, `accept-loss`, `restore`, `restore-group`, `--last-index` and `backup --allow-stale` exist to continue without some entries. Nothing can count those that only lost hosts had:
the survivor's disk, or the backup, is the same whether they committed no further entry or a million. Those that `--last-index` drops from a backup, and those of a
group that has committed its end, could be counted, and are not. The commands name the last index that is kept.

After `recover`, a group has one voter until its learners have caught up. A write in that time is on a majority of the voters, as promised, and is
lost with the survivor's disk. [`status --wait healthy` now waits for the second voter](bugs/healthy-with-one-copy.md).

Test: `TestRecoveryLosesNoEntryThatOnlyTheLostHostsHad`.

## A diverged leader's unconfirmed snapshot: impossible

[The argument](confirmed-snapshots.md#why-the-log-stays-beside-an-unconfirmed-copy): once no host has the entries, a returning replica cannot tell a correct snapshot from a
wrong one. Both ways to refuse were built, and run on the simulator's tests of confirmation.

| Attempt | Result |
|---|---|
| Never send an unconfirmed snapshot | 11 tests fail. With one voter down and another in need of a snapshot, the group "commits nothing within 5s". One of those tests has no diverged replica |
| Never free the log beside an unconfirmed copy or in a dispute | The last correct state survives. But with one voter down, another rebuilt and no divergence, the volume fills: after 131 s of simulated time, proposals fail for lack of space. That stops every group of the host |

Both stall a healthy majority after a crash and a lost disk, to guard against an `Apply` that is not deterministic. So the log stays only until space is scarce, or
up to its ordinary bound on a volume of unknown size. A copy counts as a vote only until the upgrade to 0.5.0 is finalized, which the next upgrade requires.

Test, in `internal/sim`: `TestWrongStateDoesNotReplaceTheLastCorrectOneAfterItsLogIsFreed`.

## A diverged replica's answers: open, and partly impossible

All of these need an `Apply` that is not deterministic, or damaged memory.

- **Wrong answers until the next check: open.** Each answer could wait until a majority has had the replica's hash at its index. That is a hash and a round trip for each call, and a
  group with one slow replica of two running ones would answer at that pace.
- **No majority of hashes: open.** No host knows which state is right. All could halt, but they keep serving and log a warning.
- **A wrong majority: impossible.** The hosts see the same hashes as when the minority is wrong. The minority keeps its state.
- **`pebblestore` has no hash: open.** An incremental one needs the old value at each write, and every key of a `DeleteRange`.

Test of the first: `TestDivergedReplicaServesNoReadBeforeTheNextHashCheck`.

## The database of a copy beside the original's log: open

See [its entry](bugs/forgotten-term-admits-a-copy.md).

## A job's entry that commits after its term: impossible, and no wrong answer

(a) The leader has counted a majority for the entry, answered `Committed`, and crashed. (b) It has crashed before that. The successor has the same log and messages in
both, and must commit the entry in (a). It does so before any read, command or job of its own term, and the caller never gets `NotLeader` for it.

Another group's log cannot check this group's term without a transaction across both, and the library does not see outside actions. A call with neither the `Term` nor the
job's context cannot be told from one outside the job. These are not fenced, so a deposed job can still act there unless the receiver checks the term as a token. No test is expected to fail;
`TestContextOfATermDoesNotFenceAnotherGroup` shows the behaviour.

## `NotLeader` from `remote`: no wrong answer

An earlier attempt of the request may be in the log, under a session that was evicted first. No state machine gets that entry, and `ReadEntries` omits it. So the caller
can do exactly what "never appended" allows: send the command again.

## A backup of groups that exchange items: open

Each group is copied at its own moment. The backup has every write from before its start, as promised, but a restore can hold the second half of a move between groups
without the first, or the reverse, and reports no error. The library does not see which commands belong together. A consistent cut needs a moment at which no group
acknowledges a write, held until each has fixed its index, or messages between groups that the library carries. Both are new features.

Test: `TestBackupCapturesAllGroupsAtOneInstant`.

## Commands without a session, and reads with `MinIndex`: requested

The server proposes an HTTP request once. Without `Idempotency-Key`, a repeated request has the bytes of a new command, so only the caller can tell them apart.
`OperationProposeIdempotent` is the caller's statement that a second application is harmless, and `MinIndex` asks for any state from that index on. The Go client's
defaults apply a command at most once, and read linearizably.

## Fixes that the first reading overlooked: open

A second model checked the arguments above. Where it names a fix, the verdict is open, whatever the section says. None of these was built.

| Case | Fix, and its cost |
|---|---|
| `rsync --inplace` or `cp -a` over a directory | The other run is `chown -R`, which is no crash, cut or wipe. A host could withhold its votes after a change of the inodes' change times. Kubernetes' `fsGroup` can cause that at each start. Only a volume's snapshot is impossible |
| A conflict that cannot be compared | Move the log to the quarantine before a snapshot replaces it. That costs space after ordinary catch-ups |
| An empty host beside a retired cluster | An incarnation in the configuration separates the runs, and so does refusing `init` with the default cluster id |
| `adopt --confirm` on an outdated copy | The directory could withhold its votes until every member has answered, or is named as lost or skipped. A move while a host is down then needs a flag |
| `groups destroy --force` | The acknowledgement cannot be prevented, but a returning replica whose log has grown could stop and keep its data |
| A diverged leader's snapshot | Keeping the log only in a dispute stalls no healthy cluster, and was not tried alone. The last correct state could also go to the quarantine, at the cost of its space |
| No majority of hashes | The hosts know that some answers are wrong, and could refuse them all |
| `pebblestore` has no hash | A chained hash of the operations of each entry needs no old values. It misses damaged tables, and all versions must write the same operations |
| A backup of groups that exchange items | Fixing every group's index in one round first would shorten the window to that round |
| An HTTP proposal without `Idempotency-Key` | Omitting the key is no statement. The server could refuse such a request unless it opts out, which breaks callers |

It also corrected three statements. Nobody has requested anything for an image at its original's address, so that case is only impossible. A `Snapshot` that omits a
field diverges with a deterministic `Apply`. And `OperationProposeIdempotent` needs a duplicate to be harmless even after later commands.
