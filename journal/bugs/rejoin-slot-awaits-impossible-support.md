# A follower that cannot support its leader held a rejoin slot

- **Found** by a model that tested the [pacing of rejoins](heartbeats-have-no-flow-control.md), which had caused it.
- **Symptom:** With 12,000 groups and a non-voter, a restarted voter rejoined 500 groups every three election timeouts. Its first commits took up to 11 s,
  against 0.23 s in 0.5.0. A fifth voter with a failed disk or stopped replicas had the same effect.
- **Cause:** A slot ended once all followers supported the leader, which such followers never do. Their groups had stayed awake, and needed no slot, until rejoins were deferred.
- **Fix:** A slot is for the followers whose hosts have returned, or for the one that has reported a call. It also ends when such a follower's response
  shows a fault, a full disk or a non-voter that is up to date. An emptied voter holds it until its promotion, as before.
- **Rejected:** Ending the slot at any response. It would no longer bound the replays and promotions, and a stopped replica does not respond.
- **Limit:** A host that returns and never starts its replicas still holds the slots of idle groups until their timeout, as in 0.5.0. Calls on other hosts use the urgent slots.
- **Cost:** One flag for each follower.
- **Test:** `TestFollowerThatCannotSupportHoldsNoRejoinSlot`.
