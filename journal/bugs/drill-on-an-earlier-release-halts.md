# A drill's copy that first ran on 0.4.0 halted its databases for good

- **Found by** a model that tested the operator's tools.
- **Symptom.** After `adopt --new-cluster-id`, a start with 0.4.0 halted every database replica, and an upgrade did not resume them.
- **Cause.** The labels name the former cluster id. 0.4.0 does not know the field that records it, and drops it with its next write.
- **Fix.** The write that stores the new id also stores disk format 3, so 0.4.0 refuses the directory and leaves it unchanged. 0.5.0 opens it.
- **Rejected on paper.** A record that 0.4.0 keeps would not let the databases serve on it either.
- **Cost.** A copy without databases can no longer run on 0.4.0 after this release's `adopt --new-cluster-id`. The offline command cannot tell
  whether a group has a database.
- **Test.** `TestCopyWithANewClusterIDGetsThePresentFormatVersion`.
