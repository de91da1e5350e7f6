# A dead tunnel counted as evidence against the leader

- **Found by:** a model that checked clients' histories.
- **Symptom:** That of [the drained tunnel](dead-tunnel-is-drained.md), if the followers had calls of their own.
- **Cause:** One suspicion both started the search for another route and ended the follower's loyalty. Both followers suspected the
  leader about 20 ms before the healed direct route took over, which was enough for an election.
- **Fix:** The transport tells the loop whether a data lane is relayed. On such a link, the first timeout only starts the search for a
  route, and the peer is suspected after a second one.
- **Cost:** If a leader really fails, a follower behind a relay grants its pre-vote one suspicion timeout later, and forwards into the
  dead tunnel for that much longer.
- **Test:** `TestLinkOfARelayThatBreaksUnderForwardedLoadKeepsTheLeader`, which failed in 8 of 8 runs without the fix.
- **Rejected on paper:** Leaving a relay after one direct handshake only shortens the window, and makes a flapping link change routes.
