# Without the catalog, a group could not add a member of its destroyed predecessor

Found by the simulator, in seed 240024793 of `TestStateMachineSeeds` at 3c8ef8d. The added host ignored the leader until the catalog
returned. Other seeds restart the hosts before the outage, which drops the cached record.

**Cause.** The host knew the group as destroyed, and had missed the successor's creation. It took every leader for one of the destroyed
group until the catalog said otherwise.

**Fix.** A successor begins a million terms after its predecessor's record. A leader with such a term starts the replica at once.

**Cost.** 8 bytes of memory for each tombstone. If the record has no term, because a rebuilt catalog knew the group only from tombstones,
the host still waits for the catalog or for its own restart.

**Test.** `TestSuccessorAddsAFormerMemberWithoutTheCatalog`.
