# A destroyed group is started again, and keeps running

- **Found by:** a model that tested managed groups at their limits. 0.5.0 has it too.
- **Symptom:** Without any fault, about one of 2,000 groups that were created and destroyed left an empty replica running, without a call of `OnDeleted`. With an
  `OnUnknownGroup` of 10 ms, 500 groups left 300 to 440.
- **Cause:** A queued start ran after the destruction. The new run had never been listed, and had found no group, so the agent took it for one that the program had
  started for a later group with that id.
- **Fix:** The agent sees that a run came from the callback. It stops such an empty replica once the catalog has confirmed the destruction.
- **Cost:** None. The callback still runs for the destroyed group, and its `OnDeleted` follows.
- **Test:** `TestStartThatEndsAfterTheDestructionLeavesNoReplica`. Three earlier versions passed without the fix: the starts must queue behind each other.
