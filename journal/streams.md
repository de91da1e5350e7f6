# The batch as the unit of replication

## The problem

The cost of replication was per group and message. With 3,000 groups at 600,000 proposals a second, the loop took half of a
host's CPU time, and a follower touched each replica three times for one entry: to append, to acknowledge and to apply. It
allocated each payload twice, and encoded it again for the log. [cache-misses.md](cache-misses.md) has the local changes that failed,
and [speed-prototypes.md](speed-prototypes.md) the model that suggested this design.

## The design

A leader encodes each group's new entries once, as a record. The records of a step for the same set of hosts form a batch. A
follower compares each record with one cache line of its group, keeps the batch's bytes, and copies them to the log as they are.
One report acknowledges the batch, and one commits it. The apply worker then reads the entries from the same bytes. The
replica itself learns of them when something else reaches it, such as a heartbeat.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Acknowledgements | A report for each batch, with a bitmap of exclusions | One cumulative counter. It must repeat every exclusion until that is confirmed, and needs a reset after each gap. A report costs 9 bytes, and its loss is the loss of ordinary messages |
| A record that does not fit | It is an ordinary `Append`, with ordinary answers | A refusal in the stream, which needs its own recovery |
| The log | Only accepted records, in the existing format | Whole batches with a mask. It would save a checksum and 9 bytes for each record, but need a new format, index and relocation |
| The leader | Expands each report into acknowledgements, and commits by the group's own membership | Committing by the counter. A host leads only a fifth of its records, and the commit rule would exist twice |
| The follower | Defers records outside the replica | Appending each at once, which touches the replica and its queue. Estimated at 500 ns a record; not built |
| Heartbeats | Adopt only what has been applied | Taking over all deferred records. Three touches in 100 ms, with 10 ms in flight, would send 30% of the entries the slow way |
| Payload memory | Batch buffers are reused; an entry that enters a replica's log is copied | Reference counts in the log. One missed holder would corrupt data, and one slow group would keep whole batches |

The apply pool changed with it. It used to queue work in each group's mailbox, and to wake a second worker before every run.
Now one queue serves the host, and a second worker is called only for a machine that is slow or overdue.

## Gain

Three alternating runs of 3 s on an idle VM, from 0d24c82 to e105100. The second also has the new pool and a `BatchApplier`,
whose own gains were not separated here. p99 in ms:

| Load | Before | After |
|---|---|---|
| 60,000/s | 3.2, 2.9, 2.9 | 2.9, 2.5, 2.8 |
| Cores there | 5.6, 6.2, 5.6 | 6.2, 6.4, 6.4 |
| 1,000,000/s | 4,882, 43, 25 | 21, 12, 19 |
| 3,000 groups, 600,000/s | 61, 84, 49 | 31, 19, 26 |
| Blocking `Propose` on any replica, 400,000/s | 49, 47, 36 | 48, 24, 60 |

## Wrong guesses

- **That a commit report is free.** It added a frame to each follower for each batch, and half a core at 60,000/s. It now waits
  for the next frame, or 5 ms, unless that follower has forwarded one of the entries.
- **That the garbage collector sets the remaining tail.** In six runs each, the tenfold load had a p99 of 25-33 ms, apart from one
  collapse. With `GOGC=1000` it had 19-24 ms, on a tmpfs 12-34 ms, and with `GOMAXPROCS=4` 26-50 ms. So futures are not pooled: at
  best that gains a quarter, and a reused future could give one caller another's result.
- **That a caller on a follower gains.** Its host must find its own entries, so their records still pass through the log. The loop is
  a third of that profile, and the callers' goroutines are another third.
- **That the first version's accounting was complete.** A review found that deferred bytes did not count against a nearly full disk,
  that a halted replica could still be given records, and that a database waited for a flush that never came.

## One accessor, and an assertion

Every vote, campaign and change of the log had its own call to leave the fast path, and a forgotten one would lose an acknowledged entry.
The end of the log is now readable only through an accessor that leaves the fast path. Each flush asserts that the deferred records still
continue the same follower's log, so any other missing call halts that replica before it writes. The first assertion also required a clean
hard state, and failed in 1% of the seeds: the loop rewrites an unchanged one after a change of identity.

A record used to count as its leader's whichever host had sent it. It now stands for an `Append` from the voter on the sending host, so a second
leader halts the follower in both encodings.
