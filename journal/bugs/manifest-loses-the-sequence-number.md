# One flipped bit in Pebble's manifest gave wrong reads

- **Found by** a model that tested the storage. Release 0.5.0 has it too.
- **Symptom.** A host restarted, and was killed before its next flush. With one bit flipped in the last record of its manifest, its next start gave no warning, and a linearizable
  read returned 10 instead of 15. In other runs the replica halted, or Pebble panicked in a compaction.
- **Cause.** A start writes a manifest of two records. The first lists the tables, and only the second has the last sequence number. Without it Pebble began its numbers again, so the
  stored keys were invisible, and the database looked empty and valid. The restored keys got low numbers, and the old ones overrode them once they became visible.
- **Fix.** Every read-only open fails as damaged if a listed table has a sequence number that is not yet visible. So `Open` quarantines the database, copies no group from it, and never
  deletes it. The host replays its log or restores from a peer.
- **Rejected on paper.** Counting the manifest's records: Pebble's own log, if enabled, restores the number, and undamaged groups can then be copied. Writing the lost number into the manifest
  would keep a sole voter's state, but Pebble exports no encoder of its records.
- **Cost.** One pass over the tables' metadata at each start. A sole voter whose log is compacted waits for a restore, with its tables kept in the quarantine.
- **Test.** `TestManifestWithOnlyItsFirstRecordQuarantinesTheDatabase`.
