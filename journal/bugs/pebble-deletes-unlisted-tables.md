# Pebble deleted the tables of a damaged last manifest record

- **Found by** the model that wrote [the chain of batches](pebble-loses-earlier-batches.md), as what remained.
- **Symptom.** With a damaged last record, the database opened at an earlier index, and Pebble deleted that record's tables. The host may
  have compacted its log behind them, so without a peer they were the only copy.
- **Cause.** Pebble takes such a record for a torn write, and deletes every table that the manifest does not list.
- **Fix.** If there are unlisted tables and a record within the manifest's committed size is damaged or missing, `Open` moves them to `quarantined-TIME`, with a link to
  that manifest. The database continues with its correct prefix, and the host replays its log or restores from a peer, as before.
  The name of an empty file, `manifest-size-NUMBER-BYTES`, has that size. It is durable before the manifest's sync returns to Pebble, so a record beyond it is a torn write.
  A size that cannot be stored is removed, and without one every invalid record counts as damage. `Open` commits a whole record that a kill has left beyond the size.
- **First attempt.** It looked only for an invalid record, but a manifest that is cut between two records equals that of a kill.
- **Second attempt.** The size was not synced, so it was only a lower bound, and each torn record left the tables of a flush or a compaction for good. A general checker of
  power losses, written by a model, failed on that now and then. ext4 can commit the new size of a file before the bytes that were appended to its last block. With each power loss moved to just before the
  manifest's sync, after another file's sync, 12 of 38 left a quarantine. With the synced size, none of 36 did.
- **Rejected on paper.** Keeping all unlisted tables would leave a directory after most kills, which interrupt a compaction. Ingesting them
  cannot work: a table's references to blob files were in the lost record. So the files are kept for an expert, and not served.
- **Cost.** One rename and one sync of the directory for each sync of the manifest, one descriptor, and one more read of the manifest at each start.
  The median flush of one value took 1.2 to 1.3 ms, against 1.1 to 1.3 without the directory's sync, in three alternating runs on a busy machine.
  A power loss that tears a record of release 0.5.0, directly before the upgrade, still leaves a quarantine.
- **What remains.** A gap among batches from before the chain existed cannot be detected: those releases stored no
  marker, the applied index is that of the last batch, and the log of the missing ones is gone. Only a comparison of replicas shows it.
- **Tests.** `TestTablesOfADamagedOrLostManifestRecordAreKept`, `TestTornManifestRecordLeavesNoQuarantine`, and the others in `manifest_size_test.go`.

**A manifest of 0.5.0 has no stored size.** A model cut one exactly at a record's end, and the first start of 0.6.0 deleted the unlisted table without a quarantine. The sole voter then waited
for a snapshot. That was seen once, and has no test. Not tried: keep the unlisted tables whenever the size is missing.
