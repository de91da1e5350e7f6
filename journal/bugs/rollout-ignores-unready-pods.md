# The Kubernetes rollout succeeded with an unready pod

Found by a model that tested the operator's tools, on a real API server. A repeated `rollout` exited with 0 while the last pod was
unready. With two unready pods, every eviction was refused.

## Cause

The script waited only for the pods that it had evicted itself. The disruption budget protects unready pods too once it is
exhausted.

## Fix

The script finally waits for every pod. It deletes an outdated pod directly while its container waits for a start, since that has no
vote.

The API server cannot tell whether an unready pod that runs still votes, but its host can. So after a refused eviction, the script asks
`/safe-to-stop` of the unready, outdated pods through the API server's proxy, and deletes the first one that agrees. It does so only while no pod
terminates, since such a pod still counts as a healthy voter, and while every updated pod is ready, so that a bad image does not spread.
If no pod agrees, its stop would take a majority or the evidence is missing, and the script waits.

**Cost.** That step needs the right to get `pods/proxy`.

**Test.** `deploy/kubernetes/test-rollout`, which mocks the probe.

## Rejected

`unhealthyPodEvictionPolicy: AlwaysAllow` replaced both pods, and was undone. A model that tested it showed that a drained pod is
unready but votes, so its eviction took the majority.
