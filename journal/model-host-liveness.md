# Model: one exchange for each pair of hosts

## Problem

Each group sends its own heartbeats and read rounds. The planned design lets one exchange between two hosts serve all their
groups, and lets idle groups sleep. Its draft had been corrected only by reading. `spec/support.pml` checked the reads,
and the first `spec/sleep.pml` the wake-ups. The reads were [built without support sets](read-queries.md), and sleep
[with repeated withdrawals](sleeping-groups.md). Both have new models, and those of this entry are in the git history.

A follower's host *supports* a leader's host for a set of (group, term, replica id). A *withdrawal* takes one group out, and has a
number. A *probe* asks a host for its boot and its last number, which confirms all groups in the set at once.

**The draft's read on the leader holds. Its read on a follower could be stale, and a group could sleep forever.**

## Support and the leader's read

Without any one of these, the model finds a stale read.

| Rule | Draft | Switch |
|---|---|---|
| A host numbers a withdrawal in the step in which a supporting replica changes its term, | Same | `NO_WITHDRAWAL_BEFORE_TERM` |
| stops, is deleted or changes its id | Same | `NO_WITHDRAWAL_BEFORE_STOP` |
| The numbers for a peer never restart within the sender's boot: not for a new connection, the peer's new boot or a [released link](../internal/raft/link_release.go). Otherwise an answer with number 0 hides a lost withdrawal 1 | **Added** | `NO_CONTINUOUS_NUMBERS` |
| A support counts only for its term, | Same | `NO_TERM_IN_SET` |
| and only if its replica id is a voter's | Same | `NO_ID_IN_SET` |
| A supporting message has its sender's boot and last number | Same | `NO_BOOT_IN_SUPPORT` |
| The leader ignores it if that number is below the group's last withdrawal, | Same | `NO_FLOOR_AT_WITHDRAWAL` |
| or below the number at which it last emptied the set | Same | `NO_FLOOR_AT_EMPTYING` |
| It empties the set when it skips a number, | Same | `NO_EMPTYING_AT_GAP` |
| and at any other boot, for which it counts from 0. Boots need no order: a delayed message may bring an old one back | Same | `NO_EMPTYING_AT_BOOT` |
| An answer has its sender's boot, | Same | `NO_BOOT_IN_ANSWER` |
| and the boot of the probe's sender | Same | `NO_LEADER_BOOT_IN_ANSWER` |
| It counts only once the leader has processed all withdrawals up to its number, | Same | `NO_WAIT_FOR_WITHDRAWALS` |
| and only for reads that arrived before its probe was sent | Same | `NO_NEW_PROBE` |
| A read needs a majority of the latest membership, at its arrival or any later time, | Same | `NO_CURRENT_VOTERS` |
| and of both halves of a joint one. The leader counts itself only where it is a voter, which has no switch | Today's | `NO_OUTGOING_VOTERS` |
| Its index covers the term's first entry, | Same | `NO_FIRST_ENTRY_WAIT` |
| and `exposed`, the last entry that an origin may commit | Same | `NO_EXPOSED_WAIT` |

## The follower's read in three delays

The requester asks the leader. The leader sends a new probe, whose answers go to the requester, and sends the requester its term, its
boot, the probe's number, the membership, the index, and the last number that it has processed of each voter.

| Rule | Draft | Switch | Without it |
|---|---|---|---|
| The leader lists only the voters whose set has the group, with this term and their replica id | **Corrected** | `NO_SET_FOR_REQUESTER` | Stale read: a voter that never supported this leader, or whose withdrawal was processed, shows no *later* withdrawal, although it has elected a rival |
| It lists each one's boot, which the answer must have | **Added** | `NO_BOOT_FOR_REQUESTER` | Stale read: the voter restarts, votes, and answers with number 0 |
| An answer counts only if no withdrawal after the leader's number names the group, | Same | `NO_WITHDRAWAL_CHECK_BY_REQUESTER` | Stale read |
| so it lists the groups of all those numbers. If its list does not reach back that far, it does not count | **Added** | `NO_COMPLETE_WITHDRAWAL_LIST` | Stale read: another group's withdrawal displaces this one |
| The index is no commit index. The requester waits for it, and must not pass it to `followCommit`, as `handleReadResponse` does today | **Added** | `NO_COMMIT_WAIT_BY_REQUESTER` | It applies an uncommitted entry |
| If the term changes before that index commits, the read starts again | **Added** | `NO_RETRY_IN_LATER_TERM` | An idle group's next leader has a shorter log, and the read never ends |

## Sleep

The same protocol runs in both directions. The leader's sleep message corresponds to the supporting message. Without a rule, a
follower sleeps on after its leader has ended (F), or a leader sleeps on while a reachable follower has no leader (L).

| Rule | Draft | Switch | Fails |
|---|---|---|---|
| The end of a leadership is a numbered withdrawal, | Same | `NO_WITHDRAWAL_BY_LEADER` | F |
| for every host that was sent a sleep message, whether or not it supports the leader or is still a member | **Added** | `NO_WITHDRAWAL_WITHOUT_SUPPORT` | F |
| A sleep message has its sender's boot, | **Added** | `NO_BOOT_IN_ANNOUNCEMENT` | F |
| and last number, and is ignored like an outdated supporting message. Otherwise it can arrive after the withdrawal | **Added** | `NO_FLOOR` | F |
| A peer's other boot wakes the groups | Same | `NO_WAKE_AT_BOOT` | F |
| The periodic exchange has the last number, in both directions | **Added** | `NO_NUMBER_IN_EXCHANGE` | F |
| A skipped number wakes all groups that sleep with that peer | **Added** | `NO_WAKE_AT_GAP` | F |
| The suspicion of a host wakes them, | Same | `NO_WAKE_AT_SUSPICION` | F |
| and no follower falls asleep while it suspects its leader's host | **Added** | `NO_SUSPICION_CHECK` | F |
| A follower also withdraws when it gives up its leader without a change of term. The others refuse its pre-votes, and no heartbeat comes | **Added** | `NO_WITHDRAWAL_AT_TIMEOUT` | L |
| A follower's withdrawal wakes the leader | **Added** | `NO_WAKE_BY_FOLLOWER` | L |
| A leader may sleep without a suspected follower, but wakes when that host answers again, even in the same boot | **Added** | `NO_WAKE_AT_RETURN` | L |
| A withdrawal wakes only its group | Same | `NO_GROUP_IN_WITHDRAWAL` | Other groups wake |

## Rules that are not needed

- **A supporting message need not name the leader's boot,** given continuous numbers. A term is led in only one boot.
- **A follower need not withdraw after it has learned that the leadership has ended.** The term in the set covers that.
- By reasoning only: a vote needs no withdrawal of its own. One that can elect a rival follows a change of term.

## State counts

All pass, with SPIN 6.5.2. There are three voters, one of which exchanges messages with the leader, and two withdrawals for each
boot, unless the macros say otherwise. These runs are too long for `spec/checks`, which has smaller ones.

| Model | Macros | States |
|---|---|--:|
| support | `FOLLOWER_READ EARLY_COMMIT REPLICA_RESTART` | 6,871,166 |
| support | `FOLLOWER_READ FOLLOWER_RESTART` | 4,239,880 |
| support | `FOLLOWER_READ LEADER_RESTART MAX_TERM=4` | 16,485,817 |
| support | `FOLLOWER_READ NEW_VOTERS=14 SUPPORTERS=6 MAX_WITHDRAWALS=1` | 1,082,342 |
| support | `FOLLOWER_READ OLD_VOTERS=31 SUPPORTERS=6 MAX_WITHDRAWALS=1 EARLY_COMMIT` | 2,218,324 |
| support | `FOLLOWER_RESTART LEADER_RESTART MAX_TERM=4 MAX_WITHDRAWALS=1` | 2,760,368 |
| support | `FOLLOWER_RESTART REPLICA_RESTART` | 17,327,314 |
| support | `LEADER_RESTART MAX_TERM=4` | 7,547,712 |
| support | `NEW_VOTERS=11 SUPPORTERS=14 MAX_WITHDRAWALS=1` | 5,234,708 |
| support | `NEW_VOTERS=14 SUPPORTERS=14 MAX_WITHDRAWALS=1` | 5,037,488 |
| support | `OLD_VOTERS=31 SUPPORTERS=6 MAX_WITHDRAWALS=1 EARLY_COMMIT` | 709,123 |
| sleep | `MAX_WITHDRAWALS=4 MAX_RESTARTS=2` | 959,407 |

## Not modelled

- Time: the exchange's interval, a late loop, and the windows for elections, rejoins and handovers. The wake-ups are checked as
  safety: after one exchange each way without faults, or one suspicion.
- More than one read, supporting message or answer in flight for a host. Other groups appear only as withdrawals.
- Pre-votes, transfers, a call that wakes a group, and a sleep message from an earlier term or for an earlier log.
- A requester that counts its own replica without a message.
- The cost of a gap. The model may give up on a missing number at any time. Lanes reorder, so the code should wait for a number
  that an answer has merely overtaken, or every election empties the set.
- Bounded memory. The model keeps the number of a group's last withdrawal. To forget it, the code must raise the whole set's limit.
