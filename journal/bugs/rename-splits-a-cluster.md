# Renamed hosts refused those that started later

Found by a model that tested the catalog. An earlier fix had caused it.

**Symptom.** `Peers` changed from IP addresses to names. The seeds started first and had a leader, and then refused the other hosts.

**Cause.** A renamed host whose `Peers` are all new counts as a copy, and a copy that has had a leader never met an unmoved host again.

**Fix.** The directory stores its previous address and branch. When a host of that branch reaches its process at that address, it returns to
the branch, and is no copy. No original can run there.

**Cost.** One more handshake. A drill that is renamed later stays apart, because its previous address belongs to its own branch.

**Test.** The rows for renamed seeds of `TestOutcomeOfEachMoveAndCopy`.

**Rejected.** Letting the renamed hosts confirm each other: the hosts of a drill with the original's names can do that too.

A rename now [needs a command](../clones-and-copies.md#a-command-instead-of-the-inference). Wrong guess: *that replaces this mechanism.* Adopted seeds
still count as copies, and refused the later hosts again. Every directory that leaves all its `Peers` now stores its previous address, without resolving it.
