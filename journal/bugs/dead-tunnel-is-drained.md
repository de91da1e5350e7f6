# A broken link replaced a leader soon after another link had healed

- **Found by:** a model that checked clients' histories.
- **Symptom:** The link from leader 1 to host 2 was cut and healed. A second later its link to host 3 was cut, and it was replaced.
- **Cause:** Hosts 1 and 2 still used tunnels through host 3, which the second cut broke. Host 1 changed to the direct route within
  80 ms. Host 2 saw that, but first tried to drain its own dead tunnel. It sent nothing for another 140 ms, got no answers, and
  suspected the leader together with host 3.
- **Fix:** If the peer starts a direct connection without having ended its previous one, the host drops its tunnel at once.
- **Cost:** Frames in that tunnel are lost, even if it has another relay that works. That needs a fault of the peer's route.
- **Test:** `TestLinkThatBreaksAfterAnotherHasHealedKeepsTheLeader`.
- **Wrong guess:** We blamed the 3 ET for which a healed link stays on its relay. A trace of the dials showed the drain.
  With only this fix the test passed, but the case on real processes still failed in 5 of 5 rounds, for [a second cause](dead-relay-counts-against-the-leader.md).
