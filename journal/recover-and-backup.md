# Recovering a lost majority, and backups

## Problem

A group without a majority waits for ever. Forcing it on from a survivor creates a second history, and the old members
may come back with the first one, which can be longer.

## Keeping the two histories apart

| Option | Result |
|---|---|
| Shrink the membership and keep the lineage | Rejected. A follower skips entries up to its own commit index, so a returning member would keep a divergent prefix without any error |
| A new lineage only | Not enough. The old members are foreign, but two of three elect a leader among themselves: with the fence removed, the test's returning hosts commit a proposal |
| Old members delete their log when they meet the new lineage | Rejected. It may be the only copy of acknowledged entries, and they can win an election before the first heartbeat arrives |
| A new lineage, and a watermark for each lost host that it never reached | Chosen. The handshake precedes all Raft messages, and makes the host take new replica ids durably. It keeps its data. No new message was needed |

The fence covers a whole host, so `--lost` does too, and there is no filter by group: a second run for other groups
would fence hosts that had rejoined the first ones. Old members that reach no survivor cannot be stopped by any design.

The new lineage is also written into the stored snapshot and every stored membership entry. A learner takes its lineage
from the last membership that it holds, and would reject the rest of the log after receiving an old one. The first tests
passed without the rewriting of entries, because each log fitted into one append.

## Several survivors

| Option | Result |
|---|---|
| Recover one host and wipe the others | Rejected. The newest log is on a different host for each group |
| Keep all survivors as voters and hold an election | Rejected. With three survivors, two can elect a log that lacks what the third has committed |
| Exchange `inspect` reports, and let every survivor compute the same plan | Chosen. A missing or outdated report is refused, so two survivors cannot both promote one group |

The highest last term alone is the wrong criterion: that log can contradict an entry that another survivor knows to be
committed. The source must first contain the highest known commit position. The cost of a single source is that new
entries have one copy until the first learner is promoted.

## Rollback detection

A survivor that is itself a copy, or was rolled back, would take new ids at its next start and undo the recovery.
The first version always raised the host's generation, which voids the watermarks that peers hold. That also switched
detection off for the groups that the recovery kept, whose old ids could then vote with a log that had forgotten
entries. Now the generation rises only if no replica keeps its id. Otherwise a proven rollback costs a second recovery.

The first version also advanced the log's sequence with its own batch. That batch counted for the last boot, and hid a
rollback of exactly one batch; the test for the case above failed in some runs and exposed it.

## Backup and restore

A backup is a read barrier, a snapshot, and the stored snapshot's bytes, for each group. Groups have no common order,
so there is no cut across them. The checksums are chained and an end record is required; the test truncates a backup at
every length and flips every bit.

| Option for restore | Result |
|---|---|
| Restore one host as the only voter, and let the others join | Rejected. Running the command on every host, as other systems require, would give several independent leaders |
| Derive the lineage and the replica ids from the new cluster id, the snapshot and the voters | Chosen. Hosts with the same input agree without communicating, hosts with other input are foreign, and an omitted minority catches up |

The cluster id must change, so the transport refuses the original hosts. Large payloads are staged as files, and one
metadata update then commits the batches that store all groups.

## Stopped, halted and restarted replicas

A backup of snapshots alone needs a working state machine. It left out stopped groups silently, and one halted group failed
it. After a restart without a majority, `AllowStale` missed the last acknowledged write, because the stored commit index
lags the log and the replica never applies the rest.

| Option | Result |
|---|---|
| Store the commit index at `Close` | Does not help after a crash, or on a follower that never learned of the commit |
| Apply the rest of the log, then take the snapshot | Rejected. The running state machine would see entries that may never commit |
| Carry the log after the snapshot, and commit it in the restore | Chosen. Like a recovery, it can commit an entry whose outcome was `Unknown` |

A group that passes its read barrier still gets only a snapshot, so an ordinary backup holds nothing uncommitted. A
stopped replica can be arbitrarily old, so including it by default would break the promise without an error. A halted
one that has a leader lags only by replication; it is included and marked, since it cannot request a read index.

The log can be truncated between two reads, and joining them would make a history that never existed. The index counts
truncations, and the reader starts over. Up to 64 MiB of entries are read before the first byte of a group is written, so
that a compaction during a slow download does not fail it. A halted replica's log has no bound, so the restore's single
batch, limited to 1 GiB, became many batches in files that the metadata does not list until the end.

## Terms after a second restore or recovery

Terms continued a million above the stored ones. A second restore of one backup therefore led in term 1,000,002 after the
first had used 1,000,004, and a recovery of a second old disk did the same. An outside system that compares terms would
refuse the new leader and accept the old one.

| Option | Result |
|---|---|
| A random or hashed increment | Distinct, but lower half of the time |
| The operator passes the highest term used | Exact, but the cluster that knew it is gone, and the default stays unsafe |
| Count restores in the backup file | It may be read-only, a stream, or a copy |
| The Unix time in microseconds, if that is higher | Chosen. Nothing else orders two runs that share no state. An election takes far longer than a microsecond, and the value fits a JSON number until 2255. It needs a clock that is not behind the earlier run, and a term then takes 8 bytes in a message |

The clock was trusted even where the data contradicted it. After one restore on a clock that was years ahead, every later
restore of that cluster's backups fell back to the fixed increment, and repeated its terms; so did a machine that had
booted into 1970. Adding the time to the last term would order restores of one backup, but not of an older and a newer one.
Now a clock behind the backup's time or the stored terms is refused, and the operator's `UsedTerm` replaces it. Hosts that
restore at different times start with different terms, which the first election evens out. Recovery has only the terms to
compare the clock with, since the log stores no time.

The plan had taken a jump in terms as proof that one lineage superseded another. With the clock, the later of two
independent recoveries would have discarded the other's entries, where the plan used to refuse. So the top 16 bits of a
lineage now count recoveries, and equal counts are still refused as unrelated.

## Checks

Recovery and restore each lose power at every filesystem operation in turn. Each of these defects, applied alone, fails
a test: no fence; no higher generation; a higher generation although a group is kept; a pending loss that is not
acknowledged; the old lineage in entries; the old lineage in the snapshot; choosing the source without the commit index.
