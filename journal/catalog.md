# One group for each id

## Problem

Empty initial voters guessed whether their group was new, from a query of other hosts, timeouts and stored loss flags
([formation.md](formation.md)). Each guess failed on an ordinary operation. Five hosts added to forty, with a longer peer
list, formed second copies of existing groups with no fault at all. So did one emptied disk of a group that had begun with one
voter, and five hosts started before their volumes were mounted. No timeout can tell a first start from a lost disk.

## Decision

The first start is explicit, and an internal group, the catalog, decides everything after it. The formation votes, the query,
the tombstone veto and the four loss flags are deleted.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the catalog's client runs | A pure agent beside the loop, which the simulator also drives | In the loop: encoding 30,000 records would stall it. As blocking calls in the root package: the simulator could not run it |
| Consent to an initialization | The lowest initial voter collects all five replica ids, and stores entry 1 once | A majority forks or deadlocks. A unanimous Raft vote among any candidates was the plan, but its model forked after one wipe, and it would have kept the formation code in `raft` |
| The incarnation of upgraded and restored directories | One constant, taken at the first start | Drawing one when their catalog forms. Hosts with different peer lists could draw two, and would then refuse each other, which stops existing groups |
| Who founds the catalog of such a cluster | Any one host, as its sole voter. Catalogs are ordered by lineage, and the greater supersedes the lesser | A vote among the five lowest hosts. One dead host blocks it, and it cannot be declared lost before a catalog exists |
| A catalog without a majority in `recover` | Promoted like any group, which raises its lineage and starts a fill | Discarding it. That forgets the groups that were wholly on lost hosts, which would then start again empty |
| How hosts hear of changes | A stamp in heartbeat frames, and one unreliable notice | Polling costs 3,000 hosts a request each interval |
| An empty host's source of the incarnation | A heartbeat of any group's leader, or an answer of the catalog | The catalog alone. Adding an empty host to a group would then need the catalog |
| Encoding of records and messages | JSON | Nothing else was tried. The catalog is on no hot path, and fields can be added |
| Hosts that `recover` gives up | They lose all their votes at first contact, as before, and the fill does not wait for them | Refusing them, as `DeclareHostLost` does. A refused majority never learns of the recovery and keeps serving |

## What the models found

The first design forked in eight ways ([spec/README.md](../spec/README.md)). Those that changed the code:

- A fill that waits only for hosts named in stored memberships misses a peer that shares no group with the others. A report
  now names the whole address book. The price: a spare in `Peers` that never runs blocks new groups until it is declared lost.
- A group can move from a host that is then declared lost to one that has already reported. Every loss now starts a new
  round of reports.
- A retried destruction could destroy the next group with that id. It now names the lineage.
- A host forgot the hosts of a superseded catalog. It keeps one cumulative set.

## What tests and the simulator found

[simulator.md](simulator.md) lists the simulator's first thirteen. These came from reviews, tests and later seeds:

| Symptom | Cause and fix |
|---|---|
| A fill needed as many rounds as hosts | A round admitted one new directory. An outdated registration now records its directory |
| A repeated init deleted a voter of a catalog that was committing | It trusted old answers. It now discards entry 1 only without a majority |
| A replica from before a recovery revived a destroyed group | Its lineage was not among the destroyed ones. Lower terms are now rejected |
| A learner of a recovered group halted as superseded | It reported a membership from before the recovery. Only a voter halts now |
| A survivor that had missed its removal acknowledged writes after `recover`, until the catalog halted it | A promoted replica now awaits the catalog's answer before it leads, until a leader is overdue. The first version made the promoted catalog wait for itself |
| The recovery of a destroyed group replaced its successor in the catalog, and both committed | Its term came from a later clock reading. A recovery of a destroyed lineage no longer replaces a recorded group |
| A survivor that missed a group's move also recovered an outdated catalog, which halted the running group | The recovered replica reported first. Discarding that catalog for a later one did not help, because that one had lost its majority too. A host's first report can now disprove a recovery, and the promoted replica awaits the fill |
| The same, after the catalog had replaced the survivor; and an init of reimaged former voters | Neither side contacted the other. The catalog's leader now surveys its former members twice in each election timeout, until they are decommissioned. A wait of 1.5 election timeouts for that contact failed the first call after a restore; one suffices |
| A group that was created again while a needless rebuild filled its catalog stayed pending | The request had raised the record's term, so the report of the group that the old catalog had just created looked like a predecessor's. With other voters, a second group would have formed. A request now has a term of its own |
| A paused leader of a destroyed group filled the replicas that had enrolled for the successor, which then had no majority | The second deletion replaced their ids. An offered id now outlasts it. Raising the empty replicas' term instead would pass that term to the old leader, and terms are fencing tokens |
| `recover` revived a destroyed group | The report had a higher term than the record. A recovery of a destroyed lineage is now rejected, and halts |
| Lost hosts returned together, and created a group that the rebuilt catalog had too | They only logged the refusal. They now halt their replicas, including the catalog's |
| Two inits committed (1 of 100,000 seeds) | The lowest host began a log, restarted without its volume, began another, and got its volume back. Both logs named the same ids of the other voters. A voter now offers each id to one replica of the coordinator. The models lack this fault and this rule |
| With that rule, init stalled after one wipe of the coordinator | Its next request made an empty voter replace the id that a first entry on another voter needed. It now requests offers only after all voters have answered that they are empty |
| A leader that crashed while it removed itself kept a destroyed group | Its log was not marked as removed, so nothing asked the catalog. Any log without the host now causes that |
| Open: `CreateGroup` waits for a host that stores an uncommitted first entry of a group which a rebuilt catalog has forgotten (1 of 100,000 seeds) | Absence from the catalog deletes nothing, so that host needs `DeleteGroup`. The error names the host, but not the reason |
| The checker took a working catalog for lost | It did not count a voter with a damaged log, although that one had covered the damage with a snapshot. It does now |
| After the coordinator's loss, the only holder of entry 1 was elected for ever, and committed nothing | Its voter had the incarnation but no log, and ignored an uninitialized leader. A host now takes an incarnation that is its own catalog's lineage |
| 30,000 waiting replicas starved the catalog | Each had housekeeping at every tick, and used up the rate of elections |
| After a rebuild, a live group halted as superseded (about 1 seed in 10,000) | A leftover of its destroyed predecessor reported first, and a check meant for recoveries rejected the other voters. Unrelated lineages are now ordered by term alone |
| Fencing tokens fell when a rebuilt catalog had forgotten a group | It began again in term 1, or, in 1 of 50,000 seeds, at a clock that was behind the old terms. A filled catalog now takes the highest of the voters' clocks and stored terms |
| A quick restart lost `AcceptDataLoss` | The start cleared it, three election timeouts before it could act. It now ends for each group when that is seen to have data |
| A group could begin with voters that had been wiped | Enrollments never expired, and a wiped host with unchanged settings did not even register. They now end with their directory |
| A retry of `CreateGroup` failed with `ErrGroupExists` | The first request was fulfilled after its timeout. That call now wraps `ErrOutcomeUnknown` |
| The catalog stayed on a retiring host that never had a replica | Only the removal of a last replica vacated a host. `VacateHost` now does too |

Three failures in 150,000 seeds were the checker's. It judged a group before its voters had fetched entry 1. It missed two
cases that the models' assumptions exclude: an orphaned entry 1 of the catalog, and lost hosts that run again and create a
group through the superseded catalog.

## The cost of a host table

At first every registration raised the epoch, and every host fetched and stored every record. Encoding registries took 31 s
of a simulation of 1,000 hosts. It now takes 1.3 s, and the whole test went from 291 s to 21 s (one run each, on a busy machine).

| Option | Result |
|---|---|
| Raise the epoch only for exclusions and new addresses | Rejected. Older hosts would never hear of a new one, and the fill assumes that it is recorded on more disks than are lost |
| Send all ids as ranges, and only the records of the host's contacts, of changed hosts and on demand | Chosen. With 3,000 consecutive ids a registry has under 2 KiB, and a restart fetches one record. The model is unchanged, because it needs only ids |

Scattered ids still cost one range each. A fill still sends every record to every host, because all states change, and a host
that joins such a catalog later fetches them once.

## Wrong guesses

- **Catalogs need a clock to be ordered.** The recovery counter in the upper bits of a lineage already orders them.
- **The rule that a founder needs a majority is what makes the fill safe.** The model passes without it. It only saves a second fill.
- **Refusing a reused state machine is enough** after `Stop` and `StartGroup`. A new wrapper around the same state defeats the
  comparison, and a program that resets its state in place would be refused. `Stop` now stores a snapshot if there is none,
  so the next run begins with `Restore`. The comparison remains for when that is impossible.

## Restarts with many groups

With 30,000 groups, one of three hosts was ready after 1.85 s, against 1.07 s at 7812fe8, and once after 9 s. We sampled how
many groups had a leader and had applied their logs, and found three causes.

| Cause | Evidence | Change |
|---|---|---|
| The catalog's log was replayed after those of all other groups | Its read barrier ended 0.46 to 0.73 s after theirs | Its portions go first. With the next change, 0.18 to 0.35 s remained |
| A step of the loop completed at most four reads. The waiting replicas had housekeeping at every tick, which on a busy machine filled the tick | About 150 groups replayed each second for 20 s. This is the long run | Up to 64 reads of short logs at once. Alone, that still gave runs of 18 to 24 s, so a replica that waits for its replay now has housekeeping once in each round |
| The catalog took snapshots at the application's `SnapshotLogBytes`, which the benchmark sets to 1 TiB | 0.56 s of `Apply` in each restart | A threshold of 256 KiB. `Restore` and `Apply` take 0.36 s, and the barrier no longer ends last |

`WaitReady` also polled every 50 ms. It now begins at 1 ms and backs off, which took 300 groups from 116, 143 and 131 ms to
128, 116 and 96 ms, against 126, 134 and 122 ms at 7812fe8 (means of 30 restarts).

The next table has alternating runs of `BenchmarkRejoin` with 30,000 groups, in seconds, each the mean of three restarts. They
used 12 cores of a machine with a load average of 40 to 90, so only the cells of one row compare.

| Series | 7812fe8 | Before | After |
|---|---|---|---|
| 1 | 0.84, 1.24, 1.20 | 1.87, 2.24, stopped at the limit of 25 s | 1.42, 1.46, 2.72 |
| 2 | 1.86, 2.20, 2.51 | 3.19, 3.38, stopped likewise | 1.87, 2.39, 2.66 |
| 3, with the faster polling | 2.01, 2.46, 2.07 | | 1.95, 2.48, 1.97 |

We had guessed that the benchmark restarts before the catalog's first snapshot, and had dropped that guess when a wait of 6 s
changed nothing. There was no snapshot to wait for. We then blamed JSON and the fetch of all records, and changed neither: they
run beside the loop. What remains is the loop's own work, 1.6 s of processor time in a profiled restart of 2.1 s.

On a quiet machine the guess about JSON proved right after all: decoding took 10 µs for each group, and the restart waits for it.
The snapshot's group records are now in `encoding/gob`. At 49ac90c, 30,000 groups are ready after 1.04 s (worst 1.55) against 0.69 s
at 7812fe8, and 300 groups after 62 ms (worst 188) against 110 ms. The fetch of the records and the read barriers each take about
0.55 s.
