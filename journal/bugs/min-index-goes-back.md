# A read with `MinIndex` returned an older state

Found by two models, through `remote` and HTTP.

1. Without a fault, a read whose `MinIndex` was the previous read's `Index` saw less than that read, in about 5% of such pairs.
2. A host that was cut off answered such a read from a destroyed group with the same id.

**Cause.** An index stood for a state. A read's `Index` is that of its barrier, and its query runs later, beside `Apply`. And indexes
repeat in a group that is created again, restored or recovered.

**Fix.** Only an entry's index and term together skip the barrier: `Request.MinTerm`, `min_term` and `Group.ReadBarrierAfterAsync`. The terms
of a later history are higher, so a replica of the earlier one has applied no entry of such a term. A read's reply has no term, so a read
that follows it has a barrier.

**Rejected.**

- An upper bound of what the query saw, as the read's `Index`. Callers also use that index as a lower bound, and an independent checker
  requires it. It would not have fixed the second case.
- A recent contact with a leader. That rests on a clock, and a destroyed group's leader can be cut off together with a follower.
- The replica's current term in place of that of its applied entries. A candidate can have a term that no leader had, which a later history may use.

**Cost.** A read with only `MinIndex` now takes a read barrier, and so needs a majority. A program gets the former speed back by passing
the proposal's term too. Hosts of 0.5.0 ignore the term, and keep the bug until they are upgraded.

**Tests.** `TestReadAtTheIndexOfAnEarlierReadSeesWhatItsQuerySaw`, `TestReadAtAnIndexOfARecreatedGroupSeesNoDestroyedState`,
`TestHTTPReadAtThePositionOfAProposalNeedsNoMajority`. `TestReadAtAnIndexNeedsNoMajorityAndSeesThatIndex` now passes the term.
