# A change stream

## Problem

A program that publishes its changes had to queue them inside `Apply`. The queue then either blocks the replica or grows
without bound. The log already holds the entries, but not which of them `Apply` saw: a duplicate of `ProposeOnce` is an
ordinary committed entry.

## Options

All were compared on paper; only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Source of entries | A queue for each reader, filled by the apply worker | Rejected. It adds work to every entry, and a reader that falls behind needs the log anyway |
| | The write-ahead log alone | Rejected. An entry can be applied before it is on this host's disk, which may still hold an overwritten entry at that index |
| | The loop's memory, and the disk for what it has evicted | Chosen. Only durable entries are evicted. The reader's own goroutine does the I/O |
| Duplicates | Each reader replays a session table from the last snapshot | Rejected. Every reader scans the log from the snapshot, and none can start before it |
| | The apply worker records the indexes that it skips, until compaction | Chosen. Eight bytes for each duplicate, and nothing for other entries. A session command below a restored snapshot gives `ErrCompacted` |
| Retention | None | Rejected. With the defaults, a reader that pauses for two seconds under load loses its position |
| | As for a follower that lags | Chosen. It has the same bound, and the same exception for a full disk |

## Wrong guess

After `ErrCompacted`, continuing after the state's last `Entry.Index` seemed enough. It fails for ever on an idle group
whose snapshot ends with the library's own entries. The documented procedure therefore also takes the applied index.

## Retention between calls

With the defaults the log kept about 4 s of entries, so a consumer's outage of 10 s forced whole groups to be copied.

| Option | Result |
|---|---|
| Every group keeps minutes of log | Rejected on paper. At 60,000 entries of 200 bytes a second, five minutes are 3.6 GB on each host, which every restart scans, also in a program that has no reader |
| Only the replica that had the reader | Rejected. The reader's usual reason to resume is that this host has failed |
| A marker entry in the log | Rejected. Reads would cause writes, and a restart does not replay a marker from before its snapshot |
| A notice to the members, and a flag in the hard state | Chosen. A group without a reader costs one atomic load in its housekeeping |

The log yields to a scarce disk at once.
