# Pebble's reserve took a volume's last space

- **Found by** a model that tested the fixes.
- **Symptom.** At an upgrade with little more than 68 MiB free, the new reserve left 4 MiB for a host's log on the same volume.
- **Cause.** The refill kept only one file's size free, and only Pebble's writes release the reserve.
- **Fix.** The reserve takes at most half of the unused space, and grows when there is more.
- **Cost.** Below 136 MiB of unused space it is incomplete, so a restart on a full volume may need space to be freed.
- **Test.** `TestReserveLeavesHalfOfTheUnusedSpace`.
