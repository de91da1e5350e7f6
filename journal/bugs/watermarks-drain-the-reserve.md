# A full host spends its reserve on watermarks

- **Found by:** a model that tested the log.
- **Symptom:** A host with a full volume stored no commands, while its peers committed. Its reserve was gone after 55 s if another program
  kept writing, and later otherwise. Every write then failed, and `DeleteGroup` never ended.
- **Cause:** `peer.Table.Tick` makes a write of the peers' watermarks due at every tick, also on a full host. Each may take space from the
  reserve, and releases 64 KiB of slack. A log with many live bytes does not reclaim those frames in time.
- **A fix that was undone:** While the host was full, changed watermarks made no write due. A model that tested it then lost 100 of 162 committed commands, in 4 of 4 runs.
  The full host lacked those entries, and after its restart also the watermark that shows a peer's rollback.
- **Test:** `TestFullHostKeepsItsReserveForDeleteGroup`, beside a program that keeps writing, is expected to fail. `TestFullHostRemainsAWitnessAfterItsRestart` shows that loss.
- **Rejected on paper:** Storing them rarely, which only postpones the end of the reserve. Stopping at its last quarter spends the part that appended commands need.
