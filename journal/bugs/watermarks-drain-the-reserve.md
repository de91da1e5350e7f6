# A full host spends its reserve on watermarks

- **Found by:** a model that tested the log.
- **Symptom:** A host with a full volume stored no commands, while its peers committed. Its reserve was gone after 55 s if another program
  kept writing, and later otherwise. Every write then failed, and `DeleteGroup` never ended.
- **Cause:** `peer.Table.Tick` makes a write of the peers' watermarks due at every tick, also on a full host. Each may take space from the
  reserve, and releases 64 KiB of slack. A log with many live bytes does not reclaim those frames in time.
- **Fix:** None yet, and none was tried. A full host should store watermarks rarely, and never from the reserve's last quarter.
- **Test:** `TestFullHostKeepsItsReserveForDeleteGroup` is expected to fail, beside a program that keeps writing. It passes with idle peers.
