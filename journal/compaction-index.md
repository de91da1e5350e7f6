# One decision on the compaction index

## Problem

Four files decided how much log a replica keeps, and each replica decided from the notices that it had happened to receive. Seven tests were
expected to fail: five for an early `ErrCompacted`, and two for the log of a database group.

## Decision

`computeCompactionIndex` in `loop/compaction.go` decides. The log behind a snapshot is due; it is released once none of three holders needs it
(calls, a check of the hashes, followers and readers); the retention and running transfers then bound the index. The rules of the holders are unchanged.

| Missing fact | Now |
|---|---|
| A reader during an outage, or just before a crash | A replica whose compaction is near asks all members, at most every 10 ET. One that has had a reader answers with its age, so the answers never renew each other |
| A lost notice of the members' least index | The leader answers the same query |
| The progress of a second lagging member, on a follower | The leader's notice lists the members behind its snapshot. A new leader uses that list until they answer |
| The last command before a snapshot, after a restart | Every snapshot stores it, as those of databases did |
| Whether entries that are only on disk were overwritten | Each mark of the log's size has the term of its entry |
| The duplicates among session commands, after a rebuild | The replica keeps the records of the entries that it has applied |

The library gained 381 lines and lost 217, so the expected saving of 200 lines did not happen: the spans and marks remain, and the query is new.

## Options that were not built

| Option | Reason |
|---|---|
| A reader's registration as a log entry | A read would need a quorum and a write, the snapshot would have to carry the registration, and its expiry would need a replicated clock. The notice and the stored flag would stay until the upgrade is finalized |
| The least index in each heartbeat | A sleeping group sends none, and every other group would pay for it |
| Sizes from the index of the write-ahead log | The loop is pure, and that index belongs to the writer |

## Wrong guess

The rebuild's `ErrCompacted` was put down to the records of duplicates alone. Keeping them changed nothing, because a rebuild counted as the
repair of a damaged log, which compacts at once. `TestReaderWaitsThroughARebuild` even expected that error, and now expects the entry.

## Limits

- A group's only replica forgets a first reader if its disk is faulty then, and it crashes before its next sync.
- The query needs protocol version 6. Before that, a database's follower asks only its leader, for the least index.
- A replica that has missed every notice since its last answer can compact for up to 10 ET without asking again.
