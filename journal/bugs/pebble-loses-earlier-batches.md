# Pebble opened without some of its earlier batches

Found by a model that tested the storage. After one damaged byte of the `MANIFEST`, or the loss of a `*.log` file or of the manifest's
marker, the host was ready and answered 404 for 1,905 of 2,400 keys. Its snapshots spread the loss.

## Cause

Pebble takes a damaged last record of its manifest for a torn write, and does not notice a missing log file. Later batches, with the
applied index, survive earlier ones. Without the marker it creates a new database, and deletes the tables.

## Fix

Each batch of a group deletes its predecessor's marker key and stores its own, so a gap leaves two markers, or one without the start
key. `Open` checks that read-only, and then [quarantines](damaged-pebble-table-ends-every-run.md) a damaged database. Groups that
an earlier release has written get a marker and a flush at the first `Open`. That release ignores the keys, and deletes them with the group.

| Option | Result |
|---|---|
| A checksum of the content | Rejected on paper. Each write needs a read, and each start a scan. Pebble's own checksums already cover what is present |
| A counter that each batch merges | Rejected on paper. The merge operator belongs to the program |
| Check after the writable open | Rejected on paper. That open deletes the table which the manifest has lost |

**Cost.** Two more keys in each batch, which a flush drops. A batch of one 128-byte value took 5.7 to 6.0 µs instead of 3.0 to 4.0, in
three runs on a busy machine. `Open` reads Pebble's log twice.

**What remains.** A gap from before the first `Open` of this release leaves no trace, so `TestBatchesThatAnEarlierReleaseHasLostAreNoticed` is expected to fail. If no batch follows the lost manifest record,
the database is a correct prefix, so the host restores it or waits, and the unlisted table is [quarantined](pebble-deletes-unlisted-tables.md).

**Tests.** `TestDamagedFileLeavesAPrefixOfEachGroup`, `TestMissingManifestMarkerKeepsTheTables`,
`TestLostBatchesOfAnEarlierReleaseAreNoticed`. `TestDatabaseAndSnapshotOfAnEarlierReleaseOpenWhole` checks the compatibility.
