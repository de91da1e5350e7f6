- **Fix:** Such a replica sends a member query with a flag, once in a round. The leader takes a slot ahead of the idle groups and sends a heartbeat
  at once, and a voter's election timer bypasses its window for two rounds, since the query can precede the news of the leader's failure. 0.5.0 skips the flag.
- **Tried:** An unlimited bypass. With 3,000 calls a second on an emptied host with 100,000 groups, the promotions overloaded the other hosts.
  Urgent work can now only fill a second window. Answering the flagged query, and repeating it in every tick, gave the asking host 120,000 answers a second.
- **Cost:** One message for each member and round while a call waits without a leader, on hosts with over 2,500 groups.
- **Tests:** `TestCallOnAnEmptiedHostBypassesTheRejoinWindow`, `TestCallOnANonVoterBypassesTheElectionWindow`,
  `TestCallOnAResumedHostBypassesTheRejoinWindow`.

## A host with few groups reported no call

- **Found** by a model that tested this fix. A non-voter of 20 groups, whose voters held 30,000, still waited 7 s for an election. A fifth voter of 20 groups waited
  8 s behind another host's rejoins, against 0.8 s in 0.5.0.
- **Cause:** Only a host with many groups sent the query, but its peers' group counts decide what is deferred. All hosts of the simulator's test counted as large.
- **Fix:** A heartbeat frame says whether its sender has many groups. A host with few sends the query to those peers.
- **Rejected:** A query from every host, which adds messages to each failover of an ordinary cluster. `RoundSteps` counts steps, so it does not show the ticks of a round.
- **Cost:** One ignorable field in the heartbeat frames of large hosts.
- **Tests:** `TestCallOnAHostWithFewGroupsBypassesTheElectionWindow`, `TestHostsWithFewGroupsReportNoWaitingCall`.
