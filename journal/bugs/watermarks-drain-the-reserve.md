# A full host spends its reserve on watermarks

- **Found by:** a model that tested the log.
- **Symptom:** A host with a full volume stored no commands, while its peers committed. Its reserve was gone after 55 s if another program
  kept writing, and later otherwise. Every write then failed, and `DeleteGroup` never ended.
- **Cause:** `peer.Table.Tick` makes a write of the peers' watermarks due at every tick, also on a full host. Each may take space from the
  reserve, and releases 64 KiB of slack. A log with many live bytes does not reclaim those frames in time.
- **Fix:** While the host is full, changed watermarks make no write due. They join any batch that is, so a host that stores entries still stores them.
- **Cost:** A full host that restarts knows older watermarks of its peers, from the time of its own last write. While it runs it checks them against the latest ones.
- **Test:** `TestFullHostKeepsItsReserveForDeleteGroup`, beside a program that keeps writing.
- **Rejected on paper:** Storing them rarely, which only postpones the end of the reserve. Stopping at its last quarter spends the part that appended commands need.
