# A watch fails over late, or never

- **Found by:** a model that tested watches.
- **Symptom:** A watch needed 42 s to leave a paused host after an earlier outage, and over 60 s after one query of 8 s, against 1 s. A
  client that only watched stayed silent once the three voters that it knew were gone.
- **Cause:** `checkSilence` doubles twice the recent latency for each parallel dial. Only replies to calls lower those two values, and only
  they refresh a group's voters. A watch makes no calls.
- **Fix:** None yet, and none was tried. Heartbeats or time should lower both values, and open streams should refresh their routes.
- **Test:** `TestWatchFailsOverPromptlyAfterAnEarlierOutage`, `TestWatchFailsOverPromptlyAfterASlowQuery` and
  `TestClientThatOnlyWatchesLearnsOfNewVoters` are expected to fail. They pass without the outage, with a prompt query, and with a client
  that also proposes. Cutting the network instead of delaying the replies did not show the first.
