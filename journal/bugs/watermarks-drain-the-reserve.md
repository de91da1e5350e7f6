# A full host spends its reserve on watermarks

- **Found by:** a model that tested the log.
- **Symptom:** A host with a full volume stored no commands, while its peers committed. Its reserve was gone after 55 s if another program
  kept writing, and later otherwise. Every write then failed, and `DeleteGroup` never ended.
- **Cause:** `peer.Table.Tick` makes a write of the peers' watermarks due at every tick, also on a full host. Each was a frame, which may take space from the
  reserve, and releases 64 KiB of slack. A log with many live bytes does not reclaim those frames in time.
- **A fix that was undone:** While the host was full, changed watermarks made no write due. A model that tested it then lost 100 of 162 committed commands, in 4 of 4 runs.
  The full host lacked those entries, and after its restart also the watermark that shows a peer's rollback.
- **Fix:** While space is scarce, the log stores a batch of only peer states [in place](../../docs/internals/disk-format.md#peer-state-files), in two files. The loop and the peer table are unchanged.
  A file names the frame that it continues, and the next frame includes its records. So the log alone orders watermarks and fences, and no offline command knows the files.
- **A bug of the first version,** found by a model that tested it: it wrote the files in turn, and ignored invalid ones. One flipped bit then silently lost the latest watermark, and a
  peer's rollback lost committed commands. Each write now goes to both files, and two invalid files are reported as damage. The deletion of both is still not detected
  (`TestDeletionOfBothPeerFilesIsReported`). A flag in the metadata was rejected on paper: a start removes outdated files, and would need a new block to clear it first.
- **A bug of the second version,** found by another model: a start only synced the file that it had applied, which writes nothing after a failed sync. A power loss in the next write
  of the other file then left both invalid, and the host lost its vote. A start now replaces that file, with one more block for a moment. `TestPeerFileWhoseSyncHasFailedIsDurableAfterARestart` shows it.
  A third model found that a full host with a depleted reserve then no longer started. Without that block, a start only syncs the file, so the bug remains for such a host
  (`TestLogOpensWithoutSpaceForANewPeerFile`, and the expected failure `TestPeerFileWhoseSyncHasFailedIsDurableAfterARestartWithoutSpace`).
  A rewrite in place was rejected on paper: a start cannot tell which of two equal files is durable.
- **Cost:** Two files of 4 KiB for up to about 100 peers, taken once. Such a write takes two consecutive syncs, first seals the last frame, and the frame after it overlaps no other. A host with enough space does no more I/O.
- **Remaining:** Release 0.5.0 would ignore the files, and so forget what the host has witnessed. They are therefore used only once the upgrade is finalized, and until then the reserve still drains.
  So it does under a quota, which is not measured.
- **Tests:** `TestFullHostKeepsItsReserveForDeleteGroup`, beside a program that keeps writing, `TestFullHostRemainsAWitnessAfterItsRestart`, and internal/wal/peer_states_test.go.
- **Rejected on paper:** Storing them rarely, which only postpones the end of the reserve. Stopping at its last quarter spends the part that appended commands need.
  Reclaiming the frames copies all live bytes, which a full host has no space for. Slots of a fixed size limit the number of peers.
