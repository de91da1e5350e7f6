# The tail at high rates

## Problem

After [the batch path](batch-path.md), four loads were worse than at 91aca88: 240,000/s on the cloud volume, 450,000/s and the tenfold load on NVMe, and one group's rate.
Garbage collection was the suspect for all. With `GOGC=off` the tenfold load still had a p99 of 109, 36 and 52 ms, against 23, 31 and 24, so it was not the only cause.

All figures are from `bench/peers` on 32-core AMD EPYC VMs, with five hosts of two cores, two clusters at a time, and trials of 2 s after 2 s. Each experiment had a new VM, and these
differ by a fifth in speed, so only figures of one row compare. Times are p99 in ms. [The manual](../docs/performance.md) has the final figures.

## Causes that were found

Counters showed that **a quarter of all entries left the fast path** at 450,000/s. Sampled stacks gave the reasons.

| Cause | Change |
|---|---|
| An acknowledgement overtakes its batch, or excludes a record, so an origin commits a group's later record first. The replica then copied all its records into its log, and so excluded them from its own acknowledgements | A committed record takes the earlier ones of its group with it, straight from their batches |
| A busy leader left the fast path at every tick | It leaves only for a record that is half a heartbeat interval old |
| Each spare batch grew to the largest size that it had served, and was freed after a quiet second | Batches borrow arrays by size from the pool that connections use |
| The log's index and the inbox grew by quarters, which leaves four times their size as garbage | They double, and the inbox does not copy its old content |
| The log freed its frame buffers every second, whenever the last frame was small | It compares them with the largest frame of that second |

| Three runs each | Entries copied into logs | Loop ns | Allocated bytes for a commit | p99 |
|---|---|---|---|---|
| 450,000/s, all changes | 0.33 to 0.50 M of 9 M | 3,180 to 3,440 | 123 to 200 | 58, 44, 19 |
| Without the first | 1.9 to 2.6 M | 3,610 to 4,080 | 241 to 302 | 73, 48, 61 |
| 91aca88 | | 4,420 to 5,250 | 191 to 235 | 51, 54, 35 |
| 240,000/s, all changes | 0.08 to 0.17 M of 4.8 M | 5,860 to 6,140 | 92 to 155 | 22, 15, 23 |
| Without the first two | 0.76 to 1.24 M | 6,360 to 6,830 | 185 to 252 | 38, 12, 14 |
| Before all of them, on another VM | | 6,190 to 6,450 | 247 to 303 | 21, 19, 15 |

The changes save CPU time and over half of the garbage. Their gain in p99 is within the noise of such short trials, where a single collection on one host decides it. The three
changes of allocation were measured only together. The rows from the changed code all ran with the longer wait for a fast quorum, which is described below.

## What did not help

| Attempt | Result |
|---|---|
| Wait longer for a fast quorum while the majority is late, by up to 31 ms. Half of the writes are sealed at these rates, and the requests cost work for each group | Tenfold: 88, 110, 79 against 67, 63, 57. Two hosts often collect at once, and seals then let the other three commit |
| Seal for ten times as long after a late quorum, so nearly always | 450,000/s, six runs: a median of 50 against 49 |
| Serve a short backlog of the loop in the order of arrival, as 91aca88 does. Fair turns put the delay on the busiest group | Tenfold, six runs: medians of 105 up to 8,192 calls and 68 up to 32,768, against 63, and 46 at 91aca88. The commit "Serve a short backlog of the loop in the order of arrival" has it |
| Passes of 4,096 calls instead of 1,024 | No gain in six runs |
| Release the processor during large writes too | 450,000/s: 69, 48, 94 against 45, 51, 50. 240,000/s: 12, 14, 14 against 19, 17, 16 |
| An interval of a third of the majority's lateness | Tenfold: 89, 58, 223 against 129, 65, 159. With half of it and passes of 2,048: 63, 59, 65. No gain at 450,000/s |
| An interval of 5 ms from 512 calls on, below 0.7 spare cores | 450,000/s, six runs: a median of 49 against 68, and 0.7 fewer cores. No gain at the tenfold load. By Little's law it would cap a closed loop of 1,000 callers below the host's capacity, so it needs another signal |
| A least interval of 0.6 ms instead of 0.4, on six-core hosts at 60,000/s | 7.8 cores instead of 8.7, and a p99 of 4.96 instead of 4.74. We kept the latency |

## What remains

A timeline of each host, in steps of 100 ms, shows two different tails.

- **At the tenfold load, the host that leads the busiest group falls behind during a collection.** Its slow calls wait 30 to 50 ms for their dispatch, and those of the others 5 to 15.
  A collection scans 27 MB where 91aca88's scans 22, and `ProposeAsync` causes one on each host every second. That may not be the whole difference, and **the regression is not removed.**
  An untested suspect is the limit for a group that causes most of the log: while the busiest group drains its backlog, its share can pass a quarter, and that limit follows its recent rate.
- **At 450,000/s, all hosts are slow together, between dispatch and commit,** also without a collection. Writes of 0.3 ms take 8 to 20 ms until their goroutine runs again, while
  the hosts use 1.4 of their two cores. With `GOMAXPROCS=4` on the same two cores, p99 was 33, 15 and 21 instead of 58, 44 and 19. So we suspect Go's scheduler: with both processors busy, it polls the network only
  every 10 ms, and a returning write queues behind the callers. Reading the sockets from the loop would be the next experiment.
- **One group's** 65,536 calls exceed its window of 4 MiB, so three quarters of the entries are copied into the logs. Its 90 ms of queue are also near the limit from which admission refuses calls,
  and the runs with refusals are the slow ones.

## Profiles

Shares of CPU time, with five hosts on four cores of a busy machine and so at lower rates. The last two rows are the leader's alone.

| Load | Loop | Apply | Callers and generator | Sockets | Log | Go's scheduler | Collector |
|---|--:|--:|--:|--:|--:|--:|--:|
| 60,000/s, cloud | 25% | 11% | 19% | 13% | 6% | 14% | |
| Blocking calls at saturation | 30% | 15% | 30% | 7% | 4% | 6% | 1% |
| 3,000 groups, `ProposeAsync` | 37% | 14% | 14% | 10% | 8% | 6% | 2% |
| Beside the heap of 1 GiB | 20% | 8% | 7% | 6% | 3% | 4% | 46% |
| One leader, closed loop | 19% | 16% | 46% | 3% | 2% | 11% | 1% |
| One group | 33% | 11% | 26% | 8% | 2% | | 2% |

Each is flat. In the loop's share, frames take two fifths, and ticks and housekeeping an eighth. The largest single items are system calls, the parking and waking of callers, and `memmove`.
At 60,000/s on the cloud volume, the floor has most of the p99, and the rest is the wait for up to three rounds.

## A removed follower on the fast path

A leader keeps a removed follower until that has seen its own entries, for up to two election timeouts. Once the follower is silent, the leader can enter the fast path. The tick that
released the follower then dropped the stream to which that path refers, and the next use of it panicked. `refreshFollowers` now leaves the fast path first.
Its other callers and `handleIdentity` have always left it before. The other changes that a tick makes, a match search and a transfer, keep the stream, and the tick's last check then ends the fast path.
