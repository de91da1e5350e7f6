# A non-voter whose snapshots keep failing fills its host (open)

- **Found by** a model that tested [the fix for followers](failing-snapshot-fills-host.md), in 3 of 3 runs. A non-voter of fd99a5c stays full too.
- **Symptom.** The host refused a snapshot of 300 KB that had grown by about 15 bytes, with 19 MiB free. Its other group kept getting `ErrDiskFull`.
- **Cause.** `needsLeaderSnapshot` asks only once the host has no headroom. `hasSpaceForSnapshot` allows a non-voter only the space beyond the
  headroom, so it then refuses any growth.
- **Considered, not implemented.** Giving such a non-voter a voter's allowance lets it take the space of other groups' commands. Asking earlier was
  rejected for voters, and is untested for non-voters. The bug was found too late to test either on full disks.
- **Test.** `TestNonVoterThatCannotSaveASlightlyGrownStateRecoversFromAFullDisk`, expected to fail.
