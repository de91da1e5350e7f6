# A group with a distant majority committed one proposal for each round trip

- **Found by:** a model that tested admission on real processes. 0.5.0 has it too.
- **Symptom:** Hosts 1 to 3 are near each other, and hosts 4 and 5 are at a round trip of 300 ms. In 100 groups with the voters 1, 4 and 5, host 1
  committed 330 of 3,000 proposals a second, and refused the rest with `ErrOverloaded`, for all 30 s of the run. With all four peers at 300 ms, it
  committed all. No data was lost.
- **Cause:** The base latency came from the host's round trip to a majority of all its peers, not of the group's voters. `Window.Complete` took
  the link's delay for a queue, and shrank the window to one proposal. Its correction for an unqueued latency stops at ET/4.
- **Fix:** The base is at least the round trip to the nearest majority of the group's voters that answer, so it also covers the crash of a near voter.
  A follower uses its own round trip for its leader's. A near voter that answers, but lags or has lost its log, still counts as near.
- **Cost:** One lookup for each voter, for each applied batch whose commit took over ET/32. Not measured alone.
- **Test:** `TestGroupWithADistantMajorityRefusesNoModerateLoad`.
