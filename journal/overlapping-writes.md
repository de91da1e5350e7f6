# Overlapping writes

## Problem

With one write in flight, an entry waits for the rest of that write and then for its own: 1.5 writes on average and 2 in the tail. On a cloud
volume that was most of a commit, while the host used a fifth of the volume's operations. [The model](model-commit.md) has the rules of recovery.

## What was built

| Subject | Choice | Why |
|---|---|---|
| Which frames overlap | Unsealed ones that continue a segment | A copy of frame n proves n − 1 durable, and a segment's first frame supersedes others. Both stay true |
| The header | Counts the overlapped frames, in spare bits | Frames that overlap nothing keep their bytes |
| The predecessor | The existing chain of checksums, and a new segment at every start | An orphaned frame is superseded, like a failed write |
| The loop | One *primary* write may hold anything; the others only entries | Snapshots, deletions and the host's state keep their single "writing" field. Only a log's durable index and the batches need one for each write |
| Descriptors | One for each write | Linux reports a failed writeback once to each descriptor, so a neighbour could consume the error of a write that then succeeds |
| Fast disks | No overlap | The writer then makes the system call itself, without two handovers between goroutines |

## Gain

On the cloud volume at 60,000/s, by itself: p50 4.6 to 3.8 ms and p99 6.4 to 5.5 ms on hosts of two cores, for 0.1 more cores on each. It doubles the number of frames,
whose padding takes the device bytes for a payload byte from 1.45 to 1.67. At 550,000/s the padding does not matter. [one-synced-write.md](one-synced-write.md) has the tables.
Only a depth of three was measured, and no real cloud volume.

## Wrong guesses

- That a sealed write in each heartbeat interval would not show. It overlaps nothing, and the hosts tick together, so 3 to 4% of the calls saw one write
  in flight. The median fell from 4.4 to 3.5 ms, but p99 only from 5.7 to 5.3. The progress marker now seals in the background instead.
- That the limit for zero-filling a new segment could stay a size of a batch. Overlapping batches are smaller, so at 400,000/s the fill came back:
  1.8 to 2.0 device bytes for a payload byte instead of 1.2, and a worse p99. Overlapping batches now count as one.
- That separate descriptors suffice on every filesystem. `vfs.File` allowed a failed sync to drop another handle's writes silently, and `vfs.Memory` did,
  so `TestOverlappingWritesLoseNoCommittedEntry` lost an acknowledged frame. The simulator could not see it, since it runs a write and its sync in one
  step. A filesystem now has to declare Linux's behavior.
- That a retry hides nothing. If a failed write and its successor are both valid, and the retry is damaged, the log looks longer than the retry's copy.
  Recovery now compares the copy with every frame that was in flight.
