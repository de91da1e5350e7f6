# An empty replica of a destroyed group keeps running (open)

- **Found by** [a sweep of the simulator](excused-failures.md), whose seed was not kept. A model then reproduced the symptom through the public API.
- **Symptom.** A program starts an empty replica of a destroyed group. The cluster places a successor on other hosts while that host is
  partitioned. The replica still runs 400 ET after the partition. Without the partition, it stopped in 4 of 4 runs. It holds no entries.
- **Cause.** In the traces, the host never got the successor's current record. A removed replica looks its record up once, and never counts
  as leaderless. That the simulator's run had this cause is not shown.
- **Not tried.** Repeating the lookup for an empty, removed replica. The agent of its host would then never be idle, which the simulator requires.
- **Test.** `TestEmptyReplicaOfADestroyedGroupStopsAfterItsSuccessorIsPlaced` is expected to fail.
