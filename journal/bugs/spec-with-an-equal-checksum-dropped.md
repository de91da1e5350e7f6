# The scheduler confirmed another spec under an existing ID, and dropped it

- **Found by:** a model that tested the scheduler.
- **Symptom:** Two specs that each end in their own CRC-32 were submitted under one ID. The second got `committed`, and never ran.
- **Cause:** `submitTask` compared only the CRC-32, which is one constant for all such specs.
- **Fix:** From `EnableProtocol7Rules` on, it compares the bytes while the task has its spec, and a SHA-256 once it has ended. See
  [the switch](../scheduler-protocol-7.md).
- **Cost:** One SHA-256 of the spec in `Apply` when a task ends, and 32 bytes for each ended task.
- **Tests:** `TestOtherSpecWithTheSameChecksumConflicts`, `TestDuplicateOfATaskThatEndedBeforeProtocol7IsAccepted`.
- **Not built:** Hashing at the submit. The switch would have had to hash up to 2 GiB of stored specs in one entry.
- **What remains:** A task that ended before the switch has only its CRC-32 for its ten leases of retention. Refusing every submit
  of its ID would report a conflict for true duplicates.
