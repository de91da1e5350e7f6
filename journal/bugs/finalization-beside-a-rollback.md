# The upgrade is finalized beside a host that was just rolled back

- **Found by:** a model that tested the rolling upgrade.
- **Symptom:** `finalize-upgrade` waited for a paused host. Another, which had answered, was rolled back to 0.5.0, and the first resumed within 0.3 s. The command succeeded.
  In 10 of 12 runs the old host then answered linearizable reads with other attempts than its peers, and in 4 of 4 it confirmed finishes that they refused.
- **Cause:** An answer counted for as long as the command waited. And a host used the new formats as soon as it knew the minimum, but closed older connections only at the next tick.
  The old host skipped the scheduler's new command as malformed.
- **Fix:** Three surveys. The second repeats the first, so a rollback during a long wait changes nothing. In the third, each host durably promises to speak no lower version,
  and marks its directory so that 0.5.0 refuses it. Only then does the minimum rise. A connection's writer checks the minimum before each batch.
- **Rejected:** Only a fresh survey and that check. A follower that has not heard of the finalization can hold the new entry, become leader, and send it to the old host.
- **Cost:** Two more round trips to every host, and a sync on each. A command that fails in its last step leaves hosts that cannot be rolled back, while the minimum is unchanged.
  A connection to an older host takes a lock for each batch.
- **Test:** `TestHostThatIsRolledBackWhileTheFinalizationWaitsPreventsIt`, `TestEveryHostRefusesTheOlderBuildBeforeTheFinalizationCommits`, and the frame
  "before the next tick" in `TestRaisedMinimumVersionClosesOnlyOlderConnections`.
