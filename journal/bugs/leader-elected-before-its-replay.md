# A leader that was elected before its replay hid a conflict for good

- **Found by:** a model that traced a random failure of `TestRollbackToAnEnrolledReplicaHaltsOneSideAndDeletesNothing`.
- **Symptom:** After a rollback without a witness, which is outside the fault model, both sides had had a leader in one term. The witness
  restarted, and the other side elected it. All three replicas then served, with two states.
- **Cause:** A replica learns the ids of its log's terms [from its replay](silent-log-conflict.md). The new leader had not replayed yet, so its
  followers matched by index and term alone. A follower that has matched got no more ids.
- **Fix:** A leader whose replay reaches a new id starts a read round. Each follower gets the ids until it has answered that round.
- **Cost:** One heartbeat and its response for each follower and each such chunk of the replay. A leader that has replayed before its election sends nothing more.
- **What remains:** The followers serve until the leader's replay reaches the id. An election that waited for the replay would close that
  interval, but would delay every group with a long log after a restart, so it was not built.
- **Test:** `TestScripts/rollback/replaying_leader` in `internal/raft`.
