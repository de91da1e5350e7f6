# An empty replica of a destroyed group kept running

- **Found by** [a sweep of the simulator](../excused-failures.md), whose seed was not kept. A model then reproduced the symptom through the public API.
- **Symptom.** A program starts an empty replica of a destroyed group. The cluster places a successor on other hosts while that host is
  partitioned. The replica still runs 400 ET after the partition. Without the partition, it stopped in 4 of 4 runs. It holds no entries.
- **Cause.** In the traces, the host never got the successor's current record. A removed replica looks its record up once, and never counts
  as leaderless. That the simulator's run had this cause is not shown.
- **Fix.** A host fetches the record of each running, empty, removed replica once in a poll interval, 15 s by default. We had rejected
  a repeated lookup because the agent would never be idle. At the poll's period it costs one more request, and only while such a replica runs.
- **Test.** `TestEmptyReplicaOfADestroyedGroupStopsAfterItsSuccessorIsPlaced`.
