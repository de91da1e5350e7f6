# The Kubernetes rollout gave a second pod an image that does not start

- **Found by** a model that tested the operator's tools, on a real API server without a kubelet.
- **Symptom.** While the first new pod was in `ImagePullBackOff`, an old one crashed. `rollout` replaced it, so two of three stayed down.
- **Cause.** The [deletion of stopped pods](rollout-ignores-unready-pods.md) did not check that the new image starts.
- **First attempt.** It deleted none while an unready new pod was not running, or had restarted. A model that tested that showed that one
  earlier restart blocked a rollback, and that an image that runs and stays unready still spread.
- **Fix.** It deletes pods directly only if two or more outdated ones are stopped. One takes no majority, and is evicted once the others are ready.
- **Its regression.** The order of the pods was fixed at the start, so one that crashed later blocked the others' eviction, as a model that
  tested the fix showed. Each attempt now selects its pod.
- **Cost.** A rollback of one crashing pod waits while another pod is down, since that looks like this bug. The operator deletes that pod.
- **Limit.** Two old pods that crash at the same time both get the new image, good or bad. Replacing only the first does not separate the two runs:
  (a) the old image is broken, and the new pod stays unready because it needs the second pod for a majority; (b) the new image is broken, and its pod
  runs but stays unready. The pods' states are equal, and only (a) must replace the second. Its case in the test is expected to fail.
- **Test.** The cases with `termraft:bad` in `deploy/kubernetes/test-rollout`.
