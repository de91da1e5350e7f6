# Noticing two committed histories

## The problem

Five voters commit on hosts 1 to 3. Host 3 is rolled back where no peer can tell, and hosts 3 to 5 commit other entries.
The loss cannot be prevented. But after the network healed, both sides passed `ReadBarrier` with different states, for
good: a follower took its committed entries to match every leader's, and never compared them.

## What was built

A follower compares every position in a leader's message with its committed entries, and halts on a conflict. An
acknowledgement names its entry's term, and the leader refuses one that is not in its log. Both sides may have elected a
leader in the same term, so each term's first entry holds a random id. Leaders send the ids of their last eight terms
until a follower has matched, and again after it restarts. In the steady state an append grows by one byte.

## Options

| Option | Result |
|---|---|
| Compare terms only | Misses two leaders of one term, which one election on each side produces |
| Remember the term's leader | Kept, but a restart or a later term forgets it |
| Overlap one entry when a probe ends, and compare origins | Not built: that entry is usually evicted on both sides, and a heartbeat has none |
| Random term increments | Not built: they would survive snapshots, but term numbers are public and recovery reads jumps in them |
| The leader probes a conflicting acknowledgement, or resigns if that is beyond its log | Built, then replaced by `Heartbeat.ConflictIndex`, which needs no election |
| Halt as for a panic in `Apply` | Built, then replaced: it refused the snapshot that a backup of the halted replica needs |

## Wrong guesses

- The side without a majority sometimes won, and halted the side that was serving. The resignation above looked like the
  cause, but the failures stayed without it. The losing leader had named a successor, which raised that side's term, so
  its first response deposed the other leader. A leaderless replica now also checks heartbeats of earlier terms. After
  that, the serving side stayed in 1,200 of 1,200 runs.
- The stored commit index lags by one write, so a halt asks for it to be stored.

## What remains undetectable

- Two leaders of one term, if either replica lacks that term's id: its first entry is in a snapshot that an earlier release
  has stored. Snapshots [now store the ids](bugs/silent-log-conflict.md).
- A replica that restarts accepts such a leader's entries until its replay reaches the id. It halts before it applies them.
  Likewise, [the followers of a restarted leader](bugs/leader-elected-before-its-replay.md) halt only when its replay reaches the id.
- A conflict that lies wholly in entries that the leader has compacted, in terms that it no longer lists
  ([now only after 256 terms](bugs/snapshot-overwrites-a-conflict.md)). The follower
  installs the snapshot, so the states agree, but its own entries are lost without a report.
- Entries that the follower did not know to be committed. They are truncated like any others.
