# A host that reached both ends of a cut link did not relay

- **Found by:** a model that tested the core.
- **Symptom:** Two hosts shared a large and a small group. With the other members of the large one down and their link cut, the
  small group stalled on one of them, although its third member reached both.
- **Cause:** The relays to a peer were the members of only the largest shared group.
- **Fix:** They are the members of all shared groups. A member expires when no replica has listed it for one round of heartbeats.
- **Cost:** A replica's tick searches each member in each member's list: 16 short searches for five replicas. A dialer still asks one
  relay at a time, so with many shared groups it can take more attempts to find the only one that works.
- **Tests:** `TestMemberOfASmallerSharedGroupRelays`, `TestHostThatSharesALargerGroupWithEachEndRelays`,
  `TestSharedLinksAreTheUnionOfTheCurrentMemberships`.
- **Attempts:** Asking the group peers whose own largest group lists the target broke two tests of the transport, and could not pass
  the second test. Collecting the union only during a suspicion was rejected on paper: the bulk lane dials after that has ended.
