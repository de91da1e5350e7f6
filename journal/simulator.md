# Making the simulator find bugs

## Problem

The first simulator found few bugs in the first draft of the core. Either the core was right, or the simulator did not
reach or did not notice the wrong states. Reading it showed both kinds of gap:

- Faults came at random times. An election or a joint membership lasts about one round trip, so they rarely hit one.
- Several rules were checked only through a consequence, such as a lost entry, which needs two or three more faults at
  the right moments. Nothing checked that a rolled-back replica stops voting, or that a leader without a quorum resigns.
- "Durable" meant that `Write` had returned. A missing sync showed only if a power loss followed.
- The calm phase healed everything, although P4 promises progress with a bare majority.

## What was added

| Change | Result |
|---|---|
| Faults at protocol events, slow disks, late duplicates, a bare-majority phase | With the checks below: 6 failures in the first 60,000 seeds, from 3 bugs |
| Direct rules: commit term, election quorum, membership steps, progress, void replica ids, check-quorum | Most defects fail within the first 50 seeds |
| Audits: recover a copy of the disk without its unsynced writes, and compare it with the messages sent | Catches missing snapshot syncs, and a durable index that is one too high after a truncation |
| Scripts | Catch the 8 defects that 3,000 seeds miss |
| Heap of values, reused buffers, no trace arguments unless tracing, `GOGC` 1600 | 39 ms to 18 ms of CPU a seed, with the new checks |

The changes in each row were measured together, on a busy machine. Before the last row, allocation took a quarter of the
profile and the garbage collector kept 16 cores less than half busy.

Of 62 defects, 3,000 seeds alone miss 8. Five change only timing or resource use, which a random run cannot judge: no
stickiness, no pre-vote, an ignored refusal, a stalled leader, blocked compaction. Three need a long sequence: the
formation veto, stored watermarks, and a re-proposal after a snapshot.

## Bugs found

| Bug | Found by |
|---|---|
| The only holder of an uncommitted entry 1 took a new id. It refused the others' formation but never campaigned | 4 of 60,000 seeds |
| The lineage bound before entry 1 was committed, so a restored replica took its own group for a foreign one | 1 of 60,000 seeds |
| A leader that could not read its uncommitted entries resigned and won again: 628 terms in 5 s | 1 of 60,000 seeds |
| A snapshot at index 2^64 - 1 overflowed the log and panicked | Generated frames, about 1 in 400 runs |
| Two contradicting appends of one term put the commit index past the log and panicked | Generated frames, 2 of 12,000 runs |

The seeds found no safety violation.

## Wrong guesses

- The first 20 failures of the bare-majority phase were the checker's: with every host excluded, "each running replica
  has a majority" held vacuously.
- One seed in 150,000 reported a lost committed entry. The fault generator had wiped the only two disks with the group,
  because it took the third host's in-memory entries for written ones. It now counts only acknowledged entries.
- The election storm's seed had also lost its majority: one voter had a new id and another a damaged log. P4 now counts
  a replica whose log read failed its checksum as one that did not keep its disk.
- Coverage-guided fuzzing of one frame found nothing in 70,000 executions. Both panics need a sequence of well-formed
  frames with the right ids, which only the generator that follows the replica's state produces.
- The textbook stale completion (A, then B, then A again behind one write) is unreachable here: a replica acknowledges
  nothing, not even a probe, while a term change is unsynced. The script stays, and the audits guard the clamp.
- Two defects turned out harmless and were replaced. Taking a snapshot during a transfer costs one restart at most,
  because compaction waits for the follower. A log that holds a snapshot's position has in practice committed it too.

## A million seeds

The first million, on `627ea03`, had five failures of P4, each with a snapshot file damaged by a bit flip. We took all of
them for groups that had lost their majority, and widened the checker's precondition. A review showed that one was a real
bug, which the wider precondition hid: a healthy leader had promoted a learner with a corrupt snapshot in place of itself.
The fix has a scripted regression test. A new range of 1,024,000 seeds from 3,000,001 then passed on `4f6ae6e`, with
43.9 million faults, 11.6 million elections and 324 million committed proposals.
