# Open stalls of replication and relays

Models that tested the core and checked clients' histories found these. Each test is marked as expected to fail. The causes are from reading.

| Symptom | Cause | Test |
|---|---|---|
| Reads on a full follower time out once its group has committed a command | A waiting read does not let it use the reserve. That would only postpone the timeouts, and take the space that a later election needs. A fix must apply entries without storing them | `TestFullFollowerServesReadsAfterACommit` |
| A host keeps a link for every host that it has met | Links hold the evidence for the detection of rollbacks, and are indexed by position | `TestLinksToHostsWithoutASharedGroupAreFreed` |
