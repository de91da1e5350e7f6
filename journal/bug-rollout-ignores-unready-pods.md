# The Kubernetes rollout succeeded with an unready pod, and could not replace two

Found by a model that tested the operator's tools, on a real API server. A repeated `rollout` exited with 0 while the last pod was
unready. With two unready pods, every eviction was refused.

## Cause

The script waited only for the pods that it had evicted itself. The default policy of a disruption budget protects unready pods
too once the budget is exhausted.

## Fix

The budget has `unhealthyPodEvictionPolicy: AlwaysAllow`. The script replaces all unready pods first, waits for the new pods
before each further eviction, and for all pods at the end.

**Cost.** A node drain may evict unready pods too. The manifest must be applied again.

**Test.** `deploy/kubernetes/test-rollout`.
