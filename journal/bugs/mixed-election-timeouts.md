# Hosts with a short election timeout replace a healthy leader

Found by a model that tested the product with several hosts in one process.

**Symptom.** One of three hosts restarts with an ET of 3 s instead of 300 ms, as in a rolling change. The leaders change 100 times in 10 s.

**Cause.** A leader sends heartbeats every tenth of its own ET, which here is the followers' whole ET.

**Options** at first. The handshake reply has the acceptor's ET, so a leader could follow its fastest peer. But one tick
drives a host's heartbeats to all peers, its idle mode and its congestion checks, and all of them take the interval for constant. Refusing a
peer with another ET would forbid every rolling change. `Config.ElectionTimeout` asks for the same value on all hosts.

**Fix.** After finalization, [a leader's host replies](../sleeping-groups.md) to each exchange of its followers' hosts, and that reply counts as a
heartbeat. So each follower gets them at its own interval.

That left the time before a term's first heartbeat, the catalog, and clusters that are not finalized. Heartbeat frames now carry their sender's ET, and a follower
without an announcement waits for the longer of the two. A suspicion still follows its own.

**Cost.** Five bytes in a heartbeat frame. While the values differ, such a follower needs the longer ET to notice a silent leader that no call waits for.

**Tests:** `TestLeaderWithALongerElectionTimeoutKeepsItsFollowers`, `TestFollowersWaitForTheFirstHeartbeatOfALeaderWithALongerElectionTimeout`.
