# A lost host that already runs with an empty disk does not rejoin a recovered group

- **Found by:** a model that followed the manual as a new user. Its supervisor had restarted the two lost hosts at once.
- **Symptom:** After `recover --lost 2,3` on host 1, the other two reported "another host leads a different group with this id", and stayed unready.
- **Cause:** Of 32 orders of the steps, only those failed in which the survivor ran when the empty disks arrived. It still led for up to an election timeout,
  and refilled them, but could not promote them without a majority. So they had the replaced lineage, and only a retained or a removed replica gave way to a recovery.
- **Fix:** A refilled replica without a vote and without a leader gives way too, once the recovered group serves, lists its host and has all its entries.
  A lost host that returns with its data looks the same after its fence. So the log stays on the disk until a snapshot replaces it, if the group has one voter.
  A first version deleted it at once, also on a host that was no member, which `TestSecondRecoveryKeepsTheFencesOfTheFirst` caught.
- **Cost:** Its state machine has applied entries, so the host stops the replica. A program without `Config.OnUnknownGroup` must start it again.
- **A loss that the fix caused:** A model that tested it lost the recovered voter just after a replica had given way. In 14 of 18 runs with Pebble, that replica had only a prefix of its log left.
  The loop compacted the stopped replica to a tombstone, which forgot both the held deletion and the need for a snapshot. It now keeps such a replica:
  `TestStoppedReplicaThatGivesWayWaitsForASnapshot`.
- **Open:** A model that tested this found that spare hosts replace the lost learners at once. The refilled replica is then no member, and stays. Its host cannot tell
  from the answer whether the group has a second voter. `TestRefilledDiskThatIsNoMemberGivesWayToARecoveredGroup` is expected to fail.
- **Test:** `TestDisksThatWereRefilledWithoutAMajorityRejoinARecoveredGroup`, `TestRefilledDatabasesRejoinARecoveredGroup`.
