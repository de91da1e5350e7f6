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

## The catalog in the simulator

The catalog's agent, state and registry are pure, so the simulator runs them unchanged. The checker's record of a group
became one record for each lineage, because an id can now be used again. The catalog is checked as group 0 by the same
rules as any group.

### Bugs found

| Symptom | Cause | Found by |
|---|---|---|
| A new replica deleted acknowledged entries | A delayed heartbeat of the destroyed predecessor looked like proof that its own entry 1 was abandoned | 2 of 9,000 seeds |
| A group was created again in term 1 | During a fill, a pending record kept the host from reporting its tombstone | 2 of 9,000 seeds |
| A fill did not wait for a registered host | The founder deleted its old replica before it had copied the host table | A script for a rule of the model |
| Stored groups never started without the catalog | The first review of the replicas waited for the catalog's first answer | 4 of 600 seeds |
| All hosts were bound to a catalog that did not exist | The founder announced it before entry 1 was durable | 1 of 600 seeds |
| An emptied host was refused as lost | It stored the incarnation, and crashed before it stored that it was new | 1 of 4,000 seeds |
| A learner was never promoted | While empty, it took another lineage's commit index as its apply target | 5 of 1,500 seeds |
| Init never finished | The coordinator alone held entry 1, under a new replica id | 1 of 600 seeds |
| Init never finished | The answer to one survey replaced the answer to another, in every round | 1 of 4,000 seeds |
| A host never joined a group whose id was reused | It kept the record of the destruction | 1 of 3,000 seeds |
| Removed replicas stayed, of the catalog and of destroyed groups | News travels in frames, and the host shared no group with any other | 2 of 600, and 3 of 9,000 seeds |
| The catalog stopped maintaining its voters | Nothing woke the agent of a new leader | 1 of 3,000 seeds |
| `RebuildCatalog` called a host with data empty | The call preceded the loop's first step | A script |

### Limits that were accepted

- A lost host that is emptied, and rejoins through the lower of two competing catalogs, must be emptied again.
- If the catalog is lost before any intact voter has stored a group's entry 1, the group needs a forced destruction.
- The record of a destruction is lost with the catalog, so the operator deletes the replicas that were away.
- An uninitialized host cannot tell a retired host's watermark from a witness's, and replaces its replica ids.

### Options

Stopping a majority of the catalog's hosts shows little in a cluster of five, because most groups lose their majority
too. Removing the catalog's messages from every frame leaves all groups intact, and found the first bug of that kind
within ten seeds. One script stops the hosts as well.

Every host stored a record of every other, so one process that simulated 1,000 hosts held a million. That test took 9 s
before the catalog and over 70 s with it, of which 31 s encoded registries. [catalog.md](catalog.md) has the fix. A seed costs
about 48 ms of CPU time, so the default number of seeds for each core went from 600 to 300.
