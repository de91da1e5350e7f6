# `init` reported success when an existing cluster started meanwhile

Found by a model that tested the catalog.

**Symptom.** `init` waited on an emptied host. The other hosts started with their data, the host joined them, and `init` exited with 0.

**Cause.** Once it had sent its request, the call took any incarnation for its own result.

**Fix.** The lowest host reports the lineage of the first entry that it has stored for the request. The call succeeds only if that is the
incarnation, and otherwise returns `ErrClusterExists`, one election timeout after the host has joined.

**Cost.** If the lowest host crashes between the first commit and its answer, the call returns `ErrClusterExists` for its own cluster.

**Test.** `TestInitClusterFailsIfAnExistingClusterStartsDuringTheCall`.

**Rejected.** An answer from an empty lowest host is no proof: that host may have been emptied too.
