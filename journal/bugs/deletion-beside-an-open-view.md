# A deletion beside an open view keeps a part of its space (open)

- **Found by** a model that tested [the reclaiming of space](deleted-group-keeps-its-pebble-space.md), on real processes.
- **Symptom.** Groups of 250 MiB were destroyed while another group had a `View` open for 5 to 8 s, with 60 to 150 MiB free. Free space briefly fell
  to at most 6 MiB in 4 of 4 runs; no proposal failed. In 5 of 7 runs, 29 to 172 MiB stayed for the 16 to 43 s observed. One run of fd99a5c had no such drop.
- **Cause.** A view is a snapshot of the whole database, so the compaction of `reclaimSpace` copies the deleted keys. `runWorker` then drops the range.
- **Not attempted,** since too little time was left to test it: tracking all snapshots, and compacting after the older ones have closed. A blocked view would
  then delay that without bound. A plain retry would copy the data, and fill the volume, each time.
- **Test.** `TestDeletionBesideAnOpenViewFreesItsSpace` is expected to fail. It shows the remaining tables, and not the peak.
