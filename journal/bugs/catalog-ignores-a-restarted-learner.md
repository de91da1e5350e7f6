# The catalog did not add a restarted host for 60 ET

Found by CI: `TestRestoredClusterFillsItsCatalogWithoutInit` failed in 2 of 60 runs.

**Symptom.** A host of a restored cluster stopped while the catalog was adding it. After its restart, `WaitReady` said for up to 60 ET
that the catalog was still adding voters. The catalog had two voters meanwhile, and so tolerated no failure.

**Cause.** The leader drops a learner that is silent for 3 ET, and then passes that host over for 60 ET, so that it cannot block other
candidates. Nothing ended that time early.

**Fix.** The leader records which process was silent. A handshake with another process of the host makes it a candidate again.

**Cost.** A host that restarts repeatedly and never catches up can delay another addition by 3 ET at each start. A host that returns from
a partition, or has no connection to the leader, still waits for the 60 ET.

**Test.** `TestCatalogAddsADroppedLearnerOnceItHasRestarted`.
