# A sole voter still lost entries after one damaged record of another group

- **Found by** a model that tested [the first fix](restart-before-a-repair-has-ended.md) on real processes, by flipping single bits.
- **Symptom.** After `recover`, up to all acknowledged writes of groups with intact records were missing.

| Damage | Cause | Fix |
|---|---|---|
| Before a group's first command, or among relocated records | The replayed commit index was 0, so the membership counted as uncommitted | Entry 1 counts as committed: all replicas begin with the same one. Relocated entries carry the commit index |
| Before the index of a later snapshot | The snapshot's index stood for that of its membership | The membership's own position is used |
| In a frame that a start had rewritten | Record checksums depend on the segment, so the intact original did not match the next header | The original is sealed for the later segment, and must then match |
| In the last frame | Only a valid successor identified a damaged frame | The seal or the progress marker does too |

- **A log that never existed.** Two separate unreadable frames could hide a deletion and a creation with as many entries, and the first fix
  joined the two groups. A unit test showed it. Two gaps of several records at one index now end the join, also if they are harmless.
- **Cost.** A relocated record grows by the varint of the commit index. Earlier releases read that field.
- **Tests.** `internal/wal/salvage_history_test.go`. The earlier tests began with a snapshot and a current commit index, unlike a host.
- **Left open,** and [partly fixed later](sole-voter-loses-entries-after-two-damaged-frames.md): see [the disk format](../../docs/internals/disk-format.md#sole-voters).
  Entries that an earlier release has relocated carry no commit index, which matters if the membership is not entry 1.
- **Rejected on paper.** Accepting any uncommitted membership: a leader of the joint configuration can still replace it. Using the replica
  id at the gap: `recover` rewrites a sole voter's entries with a new lineage, and only the new id reveals that if their record is damaged.
