# The search for the only working relay among dozens was slow

A model that tested [the fix for the choice of relays](relay-of-other-group.md) suspected it. A test of the transport in virtual time
confirmed it. It has not been shown on real processes.

| Candidates, of which the last works | 10 | 20 | 30 | 60 |
|---|---|---|---|---|
| Search time at an ET of 1 s | under 2 s | 2.4 s | 16 s | 61 s |

**Cause.** The delay before each candidate is a quarter of the peer's silence, up to ET, even before all have been asked once.

**Attempt.** Dividing the silence by the number of candidates passes the test. It was not adopted: a silent dead host looks the same, so
each of its peers would make up to 50 handshakes a second for far longer. Such dials [have overloaded large clusters](../connections.md),
and that cost was not measured. In a cluster, other candidates may also find the relay, and then work as relays themselves.

**Fix.** Until it has made as many attempts as there are candidates, a search waits at most ET/10 before each. The only relay among 45 is then found
within 5 s. The high rate ends with that first pass, and the later attempts are spaced as before.

**Cost.** Each peer of a silent dead host makes up to one more attempt for each candidate, at ten a second. That was not measured on real machines.

**Tests.** `TestSearchFindsTheOnlyRelayAmongFifteenCandidates` and `TestSearchFindsTheOnlyRelayAmongThirtyCandidates`.

An interrupted attempt was at first counted too, although its relay keeps its turn, so the search could slow down before it had asked every relay.
A model found that by reading. The test is `TestInterruptedRelayAttemptIsNotCounted`.
