# The Kubernetes rollout kept deleting the pod of a second StatefulSet

- **Found by** a model that tested the operator's tools, on a real API server without a kubelet.
- **Symptom.** `rollout` deleted 11 and 13 replacements of one pod in 40 s, and exited with 1. A rollout that was left running also deleted the
  starting pods of a corrected template.
- **Cause.** It selected pods by label, but compared them with one StatefulSet's revision, which it read once. The
  [deletion of stopped pods](rollout-ignores-unready-pods.md) turned that wait into a loop.
- **Fix.** Each step reads the current revisions of all StatefulSets with the label.
- **Cost.** One more request for each list of pods.
- **Test.** The last case of `deploy/kubernetes/test-rollout`. The corrected template was checked only with the finder's script.
