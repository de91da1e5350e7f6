# Pebble deleted the tables of a damaged last manifest record

- **Found by** the model that wrote [the chain of batches](pebble-loses-earlier-batches.md), as what remained.
- **Symptom.** With a damaged last record, the database opened at an earlier index, and Pebble deleted that record's tables. The host may
  have compacted its log behind them, so without a peer they were the only copy.
- **Cause.** Pebble takes such a record for a torn write, and deletes every table that the manifest does not list.
- **Fix.** If there are unlisted tables and the manifest ends with an invalid record, or is shorter than it was at a sync, `Open` moves them to `quarantined-TIME`, with a link to
  that manifest. The database continues with its correct prefix, and the host replays its log or restores from a peer, as before.
- **First attempt.** It looked only for an invalid record, but a manifest that is cut between two records equals that of a kill. So the name
  of an empty file, `manifest-size-NUMBER-BYTES`, now has the size at the last sync. It is not synced, so it is a lower bound.
- **Rejected on paper.** Keeping all unlisted tables would leave a directory after most kills, which interrupt a compaction. Ingesting them
  cannot work: a table's references to blob files were in the lost record. So the files are kept for an expert, and not served.
- **Cost.** One rename for each sync of the manifest, and one more read of the manifest at a start that finds unlisted tables. A power loss that tears a record leaves the output of one
  flush or compaction for the operator to delete.
- **Open.** A general checker of power losses has since failed on that directory, in one run, without a lost or wrong answer. If the size were synced with the manifest, a record beyond it would be
  known as torn. That costs a directory sync for each, and needs an answer for a size that cannot be stored. It was not built. `TestTornManifestRecordLeavesNoQuarantine` is expected to fail.
- **What remains.** A gap among batches from before the chain existed cannot be detected: those releases stored no
  marker, the applied index is that of the last batch, and the log of the missing ones is gone. Only a comparison of replicas shows it.
- **Test.** `TestTablesOfADamagedOrLostManifestRecordAreKept`.
