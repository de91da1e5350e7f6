# Images from before a move of all hosts joined the moved cluster

Known from [clones-and-copies.md](../clones-and-copies.md), and reproduced by a model that tested the known limits.

**Symptom.** An image from before the move started at a third address, kept its replica ids, and a committed entry was lost. A host of a
drill on such images, given the moved cluster's `Peers`, stopped that cluster beyond `adopt`.

**Cause.** A branch was only a depth. The image looked like a host that moves late, and the drill had the cluster's own depth.

**Fix.** A directory draws an id when it leaves a depth. A peer stores it, and refuses another one of that host. A peer that has met none
refuses a directory which has moved to another address than the peer was given, unless that address leads to it.

**Cost.** In a move of all hosts, a wrong entry in `Peers` keeps that host out until it is corrected, or the host is adopted. Clusters
that moved under an earlier release have no ids until their next move. An image that meets only hosts which neither list nor have met
its host is still [a rollback without a witness](unwitnessed-rollback.md).

**Tests.** `TestOutdatedCopyFromBeforeAMoveOfAllHostsLosesNoCommittedEntry`, `TestMovedHostThatItsPeersExpectElsewhereServesOnceItIsAdopted`, and
five rows of `TestOutcomeOfEachMoveAndCopy`.

**Rejected.** One id for the whole branch: groups on disjoint hosts elect leaders independently, so no host could draw it. New replica ids for each
late host would stop the groups whose majority is late.

Wrong guess: *this can go once [a new address needs a command](../clones-and-copies.md#a-command-instead-of-the-inference).* Two sets of the same images can both
be adopted. A host of one then keeps its address, needs no command to reach the other, and stopped it again
(`TestCopyOfTheSameImagesThatWasAdoptedTooNeverJoinsTheMovedCluster`). With the ids alone, a peer stored that of an image which rejoined at a third
address, and then refused the current directory.
