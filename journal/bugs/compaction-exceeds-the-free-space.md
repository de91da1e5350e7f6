# A compaction that exceeds the free space and the reserve frees nothing

- **Found by** a model that worked on `pebblestore`'s reserve, as its limit.
- **Symptom.** A database with three versions of each value, no reserve and 256 KiB of free space keeps all of them, although two thirds of its tables are garbage.
- **Cause.** Pebble deletes the inputs of a compaction only once all its outputs are written. It repeats the one that does not fit, and picks no smaller one.
  Likewise, a flush that does not fit keeps the host from compacting its log.
- **Open.** No fix was tried. A compaction may borrow the reserve, which covers only those of up to its size.
- **Test.** `TestOverwrittenValuesAreFreedIfTheirCompactionDoesNotFit` is expected to fail. It passes with 20 MiB of free space.
- **Also seen.** The test's first version opened the database on the full volume. In one of several hundred runs `Open` ended with Pebble's panic
  "element has outstanding references", in the cleanup after a failed open. By reading, the compaction had filled the volume before Pebble wrote its options file.
