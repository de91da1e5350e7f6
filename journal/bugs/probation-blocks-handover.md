# A slow host kept its groups while its recovered peers were on probation

- **Found by:** a model that tested the choice of leaders on real processes. It was a regression of [the probation](../settling-leadership.md), in no release.
- **Symptom:** Two of three hosts had been slow four times each, and had recovered. The third became slow, and led groups for another 15 s instead of 2 s.
- **Cause:** `YieldToBetterHost` excluded every follower whose host withheld the group, even if no other follower could take it.
- **Fix:** A host of normal priority takes a group that it withholds, if no reachable, eligible voter on a host that is not slow takes it.
  A recovering host does not, because that is the priority of a starved one with a residual wait.
- **Not chosen:** A rank among the followers that are caught up. One that lags for a moment would send the group to the host on probation.
- **Cost:** If every alternative is slow or on probation, a host on probation gets a slow peer's groups at once, and may relapse.
- **Test:** `TestSlowHostHandsOverWhileAllPeersAreOnProbation`. A first version waited for the end of both verdicts, by when one probation was over.
  `TestSlowHostHandsFewGroupsToOneOnProbation` is unchanged, because its groups have an alternative.
- **The starved host under jitter,** on a machine with a load average of 130 to 165: it won 300, 101, 6 and 28 groups in four runs, against a bound of 70.
  In the first, good hosts were slow before any fault. In the second, it won its groups from hosts that reported no slowness, so by the samples of each
  second not through this path.
  Without this fix it won 20, 686, 3 and 44 in four runs, so the case also fails without it on such a machine.
