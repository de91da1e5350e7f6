# A non-voter whose snapshots keep failing fills its host

- **Found by** a model that tested [the fix for followers](failing-snapshot-fills-host.md), in 3 of 3 runs. A non-voter of fd99a5c stays full too.
- **Symptom.** The host refused a snapshot of 300 KB that had grown by about 15 bytes, with 19 MiB free. Its other group kept getting `ErrDiskFull`.
- **Cause.** `needsLeaderSnapshot` asks only once the host has no headroom. `hasSpaceForSnapshot` allows a non-voter only the space beyond the
  headroom, so it then refuses any growth.
- **Fix.** It [asks earlier](../space-ledger.md), and a snapshot that frees a log may take the headroom.
- **Test.** `TestNonVoterThatCannotSaveASlightlyGrownStateRecoversFromAFullDisk`.
