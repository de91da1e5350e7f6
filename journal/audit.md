# Auditing the operator's promises

The audit checked one log for each group, so it could not follow a restore, a recovery or an accepted loss. It also never
had more than five hosts in an address book, never called `CheckSafeToStop`, and met overload only by accident.

## Following a new log

| Option | Verdict |
|---|---|
| A new record for each restored cluster | It loses the comparison that matters: terms and entries before and after |
| Derive the kept prefix from the first state that a replica shows | It cannot fail: any prefix would do |
| **A `Fork` event that names the kept prefix, and the time before which commits must be in it** | Chosen. The new log starts with that prefix, and every existing rule applies to it |

A restore may continue a log that a recovery has replaced meanwhile, so a fork names its base by time. That order, and a
second restore, are what test the terms: without the clock, the first restore still adds a million.

## A large address book

Forty processes do not fit on eight cores. Only the eight hosts after each candidate must answer, so those run in the
controller without groups, and the rest are closed ports. That checks both ends of the sample: the eighth host blocks a
formation, and the ninth does not.

## What the new stages found

- **An emptied member that was no initial voter had no `Status.Err`** in a group without a majority. The formation
  scenario had only ever emptied initial voters. One of the first six seeds found it.
- **`CheckSafeToStop` answered from old heartbeats.** It returned nil while three of five hosts were paused. It now asks for
  new replies.
- **It counted a leader whose disk was stalled,** until the write had lasted one ET. The first fix compared the leader's
  disk with the commit index of the last tick. That left a follower whose write had just failed, which made a test fail
  in 3 of 400 runs. Requiring of every voter the commit index at the start of the check covers both: 0 of 1,500.

## Wrong guesses

- "`Close` takes at most 6 ET." It waits twice for at least a second, as documented, if `Apply` stays stuck. No earlier
  fault lasted that long. The longer limit applies only on a host that an overload round has blocked.
- "`ErrOverloaded` is always `NotLeader`." By the code, a call that was sent to one leader stays `Unknown` if the next
  one refuses it. The rule allows that only if the caller's term changed during an unfenced call.

## Planted defects

Each was built into the library alone, and run with six seeds of one stage, `-duration 40s` and an ET of 150 ms.

| Defect | Stage | Seeds that fail | Rule |
|---|---|---|---|
| Terms do not continue from the clock | `disaster` | 5 | `fork term` |
| `Backup` makes no read barrier | `disaster` | 5 | `fork durability` |
| `AcceptDataLoss` accepts a group with entries | `disaster` | 2 | `accept loss` |
| The sample has seven hosts | `large-book` | 6 | `P5 formation`, `P5 status` |
| `CheckSafeToStop` needs no new replies | `safe-to-stop` | 3 | `safe to stop` |
| One group may take all of `MaxPendingBytes` | `overload` | 3 | `fairness` |
| `UsedTerm` is ignored | `disaster`* | 4 | `used term` |
| A backup record's checksum is not compared | `disaster`* | 2 | `damaged backup` |
| A restore writes two batches | `disaster`* | 1 | `restore` |
| `WaitApplied` waits for the index before | `reconfiguration`* | 6 | `wait applied` |
| `MinAppVersion` is the maximum | `reconfiguration`* | 6 | `app version` |
| An evicted client's entry is applied | `reconfiguration`* | 6 | `eviction`, `at most once` |
| A `Term`'s membership calls are not fenced | `reconfiguration`* | 5 | `P3 ended term`, `catch-up` |
| The handshake ignores the cluster id | `reconfiguration`* | 2 | `foreign host`, `P5 false loss` |
| TLS does not verify the chain | `reconfiguration`* | 4 | `foreign host` |
| A cancelled run is not awaited | `rounds`, `-duration 16s` | 4 | `P3 child`, `P3 overlap` |

\* One round for each seed.

The TLS defect first failed no seed, because a round drew one of three kinds of foreign host. It now runs all three. The
defect of the runs failed no seed of `reconfiguration`, which has few leader changes, with children that lasted up to
ET/20. They now last up to ET/4.

## Databases, placement and remote clients

`RestoreGroup` forks a log while replicas of the destroyed group still run, so time cannot assign events to logs.

| Option | Verdict |
|---|---|
| Wait until every host has deleted the old replica | It omits the overlap that the runbook has |
| **Pass a `UsedTerm` far above the old terms, and assign each state machine by its highest term** | Chosen. A new group with low terms then breaks the old log's rules, so the check is not circular |

Wrong guesses:

- "Ordinary load reaches the followers' fast path." A waiting `ReadEntries` or `WaitApplied` keeps every entry from
  bypassing its replica, and each replica had both. Two replicas in three now poll.
- "Every status of a managed group lists three voters." All nine seeds failed: a follower with a part of a restored backup
  lists one, by design. Only the leader's status counts.
- "Two clusters can share the time of `go test`." On two busy cores, stalls of over 3 ET broke `P4 recovery`. The test runs one
  of the three new stages instead.

Each defect ran with three seeds, `-duration 24s` and an ET of 200 ms.

| Defect | Stage | Seeds that fail | Rule |
|---|---|---|---|
| `ReadEntries` yields duplicates of `ProposeOnce` | `many-groups` | 3 | `change stream` |
| Each caller gets the last value of its batch | `many-groups` | 3 | `P1 value` |
| A bypassed record is dispatched again | `many-groups` | 3 | `P2 order`, `at most once` |
| The apply pool starts no further worker | `many-groups` | 3 | `fairness` |
| The hash depends on the kind of state machine | `many-groups` | 3 | `divergence` |
| A batch is reused before its apply | `many-groups` | 0 | Left to the simulator |
| A queued batch is acknowledged | `rounds` | 3 | `P5 false loss`, `P4 recovery` |
| A database gets unsynced entries | `rounds` | 2 | `database` |
| A database behind the checkpoint is resumed | `replicas` | 2 | `P2 order` |
| The verdict of divergence is not stored | `replicas` | 1 | `divergence` |
| The required version is ignored | `replicas` | 3 | `required version` |
| A non-voter is added as a learner | `replicas` | 3 | `non-voter` |
| A remote retry takes a new sequence number | `replicas` | 3 | `at most once` |
| A remote request with an open attempt is `NotLeader` | `replicas` | 3 | `P1 not leader` |
| A move removes before it adds | `placement` | 3 | `placement` |
| A moved replica is not deleted | `placement` | 3 | `placement` |
| A host is decommissioned while it is a member | `placement` | 1 | `decommission` |
| The database of a deleted log is resumed | `placement` | 0 | Probably masked by the restored group's snapshot |

## Damaged backups

Damaging a backup before every restore found one bug. No checksum covers the version field, so a flipped bit there was
refused as a later format, without `ErrInvalidBackup`. The test of every bit flip had asked only for some error. A checksum
would change the format, and a lost range of bytes would defeat any guess from the next record. So an unknown version now
wraps `ErrInvalidBackup`, and its text names both causes.
