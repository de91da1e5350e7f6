# A decommissioned host could repeat operation 9 without a refusal

- **Found by** a model that read [an earlier fix](refusal-names-the-progress-request.md), and confirmed by the test.
- **Symptom.** A connection from before the decommission was answered for as long as it sent only operation 9. Those replies hold no data.
- **Cause.** Every such request was exempt from the refusal.
- **Fix.** Only the first is. A client sends one before each large request, which is still the one that is refused.
- **Cost.** None.
- **Test.** `TestRepeatedProgressRequestOfADecommissionedHostIsRefused`.
