# Pebble's reserve took a volume's last space

- **Found by** a model that tested the fixes.
- **Symptom.** At an upgrade with little more than 68 MiB free, the new reserve left 4 MiB for a host's log on the same volume.
- **Cause.** The refill kept only one file's size free, and only Pebble's writes release the reserve.
- **Fix.** The reserve takes at most half of the unused space, and grows when there is more.
- **Cost.** Below 136 MiB of unused space it is incomplete, so a restart on a full volume may need space to be freed.
- **Test.** `TestReserveLeavesHalfOfTheUnusedSpace`.

## Open: a slow `Open` on a large damaged value

After a checksum mismatch, Pebble searches for a flipped bit, with up to 327,680 checksums of the whole block. No option disables that,
and no callback precedes it. A model that tested the storage saw a read of 4 MiB spend 135 s in that search. A fix needs a change in
Pebble, or values that are split across keys, which earlier releases could not read. Neither was tried.
Expected to fail: `TestDamageToALargeValueIsReportedPromptly`.
