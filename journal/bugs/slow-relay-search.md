# The search for the only working relay among dozens is slow (open)

A model that tested [the fix for the choice of relays](relay-of-other-group.md) suspected it. A test of the transport in virtual time
confirmed it. It has not been shown on real processes.

| Candidates, of which the last works | 10 | 20 | 30 | 60 |
|---|---|---|---|---|
| Search time at an ET of 1 s | under 2 s | 2.4 s | 16 s | 61 s |

**Cause.** The delay before each candidate is a quarter of the peer's silence, up to ET, even before all have been asked once.

**Attempt.** Dividing the silence by the number of candidates passes the test. It was not adopted: a silent dead host looks the same, so
each of its peers would make up to 50 handshakes a second for far longer. Such dials [have overloaded large clusters](../connections.md),
and that cost was not measured. In a cluster, other candidates may also find the relay, and then work as relays themselves.

**Tests.** `TestSearchFindsTheOnlyRelayAmongFifteenCandidates`. Expected to fail: `TestSearchFindsTheOnlyRelayAmongThirtyCandidates`.
