# A slow listing kept the memtables and tables of all groups

- **Found by** a model that reviewed the assumptions about Pebble.
- **Symptom.** 20 listings of a group of 1 MB, held across 20 flushes of another group, raised the memory from 116 to 510 MiB and the disk use
  from 22 to 632 MiB, and the block cache had no more hits.
- **Cause.** An iterator of Pebble keeps the memtables and tables of its time, and a watcher decides how long it stays open.
- **Fix.** A listing holds an `EventuallyFileOnlySnapshot`, which keeps no memtable, and opens an iterator for each 64 KiB. It still keeps
  tables. So if space is scarce and the obsolete tables exceed the free space, the oldest listing that is over 10 s old ends with an error.
- **Rejected on paper.** A plain snapshot does not survive the excision of a restore. Copying the rest of each listing takes more memory than
  the one memtable that a thousand simultaneous listings share. A limit on the age would keep a large state from ever being listed.
- **Surprises.** Pebble's metrics omit obsolete blob files, so the collector measures the files. Closing the snapshot deletes no file until
  Pebble's next change, so the collector makes one: it excises an empty range.
- **Cost.** One copy of each listed value, and 64 KiB for each open listing.
- **Snapshots.** A snapshot in transfer kept its memtables too, and now uses the same kind of snapshot. Encoding 40 MB of large values took 11.7 ms
  instead of 9.9, and 11 MB of small ones 10.3 instead of 9.2 (the best of 30).
- **What remains.** A `View` keeps its memtables. The program decides how long it runs. `TestOpenViewsKeepNoMemtable` is expected to fail.
- **Tests.** `TestOpenSnapshotsKeepTheirStateButNoMemtable`, `TestOpenListingsKeepTheirStateButNoMemtable`, `TestSlowListingEndsOnlyIfItsTablesFillTheVolume`.
