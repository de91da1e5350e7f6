# A failed transfer refused a forwarded command

- **Found by** the simulator, with seeds 200000257 and 220000533 at 3c8ef8d. It was not shown on real processes.
- **Symptom.** Under planned handovers alone, a follower's call ended with `ErrForwardLost`.
- **Cause.** The leader rejected a command during a transfer. The transfer ended within one round trip, so the leader accepted the
  next command, which was already on its way. The first could then not be repeated [in order](forwarded-commands-reordered.md).
- **Fix.** The leader rejects a follower's commands for ET/4 from its first rejection. By then the follower sends one at a time.
- **Cost.** After a transfer that fails sooner, that follower's commands wait for the rest of ET/4. A longer round trip, or a leader
  of an earlier release, can still cause the refusal, whose outcome is true.
- **Test.** `TestFailedTransferRefusesNoForwardedCommand`.
