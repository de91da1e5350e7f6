# A group with a distant majority commits one proposal for each round trip (open)

- **Found by:** a model that tested admission on real processes. 0.5.0 has it too.
- **Symptom:** Hosts 1 to 3 are near each other, and hosts 4 and 5 are at a round trip of 300 ms. In 100 groups with the voters 1, 4 and 5, host 1
  committed 330 of 3,000 proposals a second, and refused the rest with `ErrOverloaded`, for all 30 s of the run. With all four peers at 300 ms, it
  committed all. No data is lost.
- **Cause, by reading:** `releaseApplied` takes the base latency from the host's round trip to a majority of all its peers, not of the group's voters.
  `Window.Complete` takes the link's delay for a queue, and shrinks the window to one proposal. Its correction for an unqueued latency stops at ET/4.
  So the refusals last, contrary to the estimate of "some seconds" in [the design of the commit queue](../commit-queue.md).
- **Fix:** None was tried. The candidate is the round trip to the group's own majority.
- **Test:** `TestGroupWithADistantMajorityRefusesNoModerateLoad`, which is expected to fail.
