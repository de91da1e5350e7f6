# After `recover`, a host served a copy's database that it had refused

Found on real processes by a model that tested history tags. Release 0.5.0 has it too.

**Symptom.** A host gets the database of a drill that ran on images of the volumes, and refuses it. After `recover`, up to five of eight groups
serve the drill's keys, and lack their own.

**Cause.** The recovery stores each snapshot again with the new lineage, and omitted its term starts. It also compacts the log, so no id was left to
compare with the database's tag. A copy with the same term number passed.

**Fix.** The recovery keeps the snapshot's starts. The next start then makes the comparisons that it would make without a recovery.

**Cost.** About 20 bytes for each start, which the record had before.

**Test.** `TestRecoveredHostRefusesTheDatabaseOfACopyWithTheSameLabel`, which also resumes the host's own database.
