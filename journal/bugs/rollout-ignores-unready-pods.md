# The Kubernetes rollout succeeded with an unready pod

Found by a model that tested the operator's tools, on a real API server. A repeated `rollout` exited with 0 while the last pod was
unready. With two unready pods, every eviction was refused.

## Cause

The script waited only for the pods that it had evicted itself. The disruption budget protects unready pods too once it is
exhausted.

## Fix

The script finally waits for every pod. It deletes an outdated pod directly while its container waits for a start, since that has no
vote. Two unready pods that run are still not evicted: the API server cannot tell whether they vote.

**Cost.** None.

**Test.** `deploy/kubernetes/test-rollout`. Its rollout with two unready pods that run is expected to fail.

## Rejected

`unhealthyPodEvictionPolicy: AlwaysAllow` replaced both pods, and was undone. A model that tested it showed that a drained pod is
unready but votes, so its eviction took the majority.
