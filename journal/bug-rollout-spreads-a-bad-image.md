# The Kubernetes rollout gave a second pod an image that does not start

- **Found by** a model that tested the operator's tools, on a real API server without a kubelet.
- **Symptom.** While the first new pod was in `ImagePullBackOff`, an old one crashed. `rollout` replaced it, so two of three stayed down.
- **Cause.** The [deletion of stopped pods](bug-rollout-ignores-unready-pods.md) did not check that the new image starts.
- **Fix.** It deletes none while an unready new pod is not running, or has restarted, or while the evicted pod has no replacement yet.
- **Cost.** If a new pod restarts for another reason while the old ones cannot start, the rollout times out, and the operator deletes those.
- **Test.** The case with `termraft:bad` in `deploy/kubernetes/test-rollout`.
