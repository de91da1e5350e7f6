# A write that had waited for a large one passed for a slow sync

- **Found by:** a model that traced a random failure of `TestOnsetOfAFloodFailsNoHighCall`, in 2 of about 1,000 runs with large entries.
- **Symptom:** At the onset of a flood, a host's window grew to 3.5 MB and its target latency to 1.1 s. Up to a third of the admitted calls failed.
- **Cause:** Three writes of the log can overlap, but only the first after a long write was excluded from the estimate of the syncs. The
  second had waited as long, and raised the estimate from 1 ms to over 150 ms in 132 of 277 runs. [The least window](../host-window.md) grows with it.
- **Fix:** Neither of the two writes after a long one raises the estimate. It then exceeded 150 ms in 0 of 823 runs.
- **Cost:** After a large and slow write, syncs that have become slow are noticed one write later.
- **Test:** `TestOnlyWritesThatCannotOverlapALongOneMeasureTheSyncTime`.
