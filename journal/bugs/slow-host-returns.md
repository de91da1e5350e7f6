# Leadership kept returning to the slowest host

- **Found by:** a model that tested the choice of leaders on real processes.
- **Symptom:** A host with a fifth of a core got 40 to 70 groups back after pauses of two other hosts, or under jitter, again and again. Calls
  took up to 2.9 s. A host under a quota that fits a follower did the same.
- **Cause:** A host without groups has no verdict against it, and the balancer returned a full share faster than a test could object. The rule
  that ends penalties while most hosts have one also ended those that present delays prolonged.
- **Fix:** A [probation](../settling-leadership.md), and that rule now shortens only the timed part of a penalty.
- **Cost:** A recovered host reaches its share 1.5 s later, and up to a minute later after relapses or a long residual wait.
- **Tests:** `TestHostThatHasRelapsedGetsItsGroupsByDegrees`, `internal/leadership/probation_test.go`, `TestPeersWithoutGroupsAreNoReference`.
