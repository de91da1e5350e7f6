- **Fix:** Such a replica sends a member query with a flag, once in a round. The leader takes a slot ahead of the idle groups and sends a heartbeat
  at once, and a voter's election timer bypasses its window for two rounds, since the query can precede the news of the leader's failure. 0.5.0 skips the flag.
- **Tried:** An unlimited bypass. With 3,000 calls a second on an emptied host with 100,000 groups, the promotions overloaded the other hosts.
  Urgent work can now only fill a second window. Answering the flagged query, and repeating it in every tick, gave the asking host 120,000 answers a second.
- **Cost:** One message for each member and round while a call waits without a leader, on hosts with over 2,500 groups.
- **Tests:** `TestCallOnAnEmptiedHostBypassesTheRejoinWindow`, `TestCallOnANonVoterBypassesTheElectionWindow`,
  `TestCallOnAResumedHostBypassesTheRejoinWindow`.
