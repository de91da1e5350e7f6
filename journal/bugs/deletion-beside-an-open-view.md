# A deletion beside an open view kept a part of its space

- **Found by** a model that tested [the reclaiming of space](deleted-group-keeps-its-pebble-space.md), on real processes.
- **Symptom.** Groups of 250 MiB were destroyed while another group had a `View` open for 5 to 8 s, with 60 to 150 MiB free. Free space briefly fell
  to at most 6 MiB in 4 of 4 runs; no proposal failed. In 5 of 7 runs, 29 to 172 MiB stayed for the 16 to 43 s observed. One run of fd99a5c had no such drop.
- **Cause.** A view is a snapshot of the whole database, so the compaction of `reclaimSpace` copies the deleted keys. `runWorker` then drops the range.
- **Fix.** A view is an iterator. It keeps the files that it sees until its end, and no compaction copies anything for it.
- **Cost.** An open view also keeps its memtables, and the tables that compactions replace meanwhile.
- **Test.** `TestDeletionBesideAnOpenViewFreesItsSpace`.
