# A streamed rebuild ran at 2 MB/s on a host whose processors were all busy

- **Found by** a model that tested the changes for speed. No release had the bug.
- **Symptom.** With two Go processors and four computing goroutines, a host took 79 to 86 s to restore 160 MB, against 3.1 s without
  [`internal/yield`](../background-cpu.md). With 16 goroutines it restored no group in 120 s.
- **Cause.** A slice was wall time. A restore passes two pacers in series, so each one's slice expired during the other's wait, and a turn moved
  one block. All pacers of a process also waited in turn, so they shared one slice for each pass of the run queue.
- **Fix.** A step counts for at most 200 µs of the slice, so time in which the work was blocked does not end it. A pacer that has queued for 20 ms
  goes on without a poll of its own. That covers flushes, compactions and rewrites of blob files too.
- **Result.** 1.9 s with four goroutines and 12 s with 16, one run each. Without `internal/yield` the finder measured 3.1 and 14 s.
- **Rejected on paper.** Waking all pacers with one poll would put 16 slices before the commit path on a host that is not saturated. So would
  slices without an upper bound, since each wait includes the slices of the others.
- **Cost.** A slice now outlasts a blocked step. A slice of 200 µs, which an idle processor gives, ends as before. The p99 beside a rebuild
  was not measured again.
- **Tests.** `TestWaitOfOnePacerDoesNotEndTheSliceOfAnother`, `TestWaitIsSkippedAfterMaxQueueTime`.
