# A watch fails over late, or never

- **Found by:** a model that tested watches.
- **Symptom:** A watch needed 42 s to leave a paused host after an earlier outage, and over 60 s after one query of 8 s, against 1 s. A
  client that only watched stayed silent once the three voters that it knew were gone.
- **Cause:** `checkSilence` doubles twice the recent latency for each parallel dial. Only replies to calls lower those two values, and only
  they refresh a group's voters. A watch makes no calls.
- **Fix:** The timeout no longer depends on the dials, which [the client's open connections](clients-redial-failed-hosts.md) now bound. A slow reply
  raises it to the stall timeout of calls, which is at most 2 ET, and only for 10 ET. Open streams refresh their routes.
- **Cost:** A client that only watches makes a lookup every 10 ET, as one that calls does. Watches leave a host whose heartbeats are over 2 ET apart,
  however slow the other hosts are.
- **Tests:** `TestWatchFailsOverPromptlyAfterAnEarlierOutage`, `TestWatchFailsOverPromptlyAfterASlowQuery`, `TestClientThatOnlyWatchesLearnsOfNewVoters`.
  Cutting the network instead of delaying the replies did not show the first.
