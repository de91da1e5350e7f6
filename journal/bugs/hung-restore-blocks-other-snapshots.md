# A hung restore blocked the snapshots of other groups

- **Found by** a model that tested the storage, from reading.
- **Symptom.** While one database's `Restore` hung, a host with little space fetched no larger snapshot for any other database group.
- **Cause.** Since aaae446 the host charged an unfinished restore at twice its size, without a time limit.
- **Rejected on paper.** A limit on the duration would also drop the charge of a large restore that is working.
- **Fix.** The apply worker counts the restore's reads of its snapshot. The charge is suspended once the count has not changed for 10 ET,
  and returns with the next read. The host samples the count when it judges an offer, so another group waits about 10 ET from its first one.
- **Cost.** A restore that works for over 10 ET without a read, as in a final ingestion, can compete with another one for space.
- **Tests.** `TestHungRestoreBlocksNoSnapshotOfAnotherGroup`, `TestSlowRestoreKeepsItsSpace`.
