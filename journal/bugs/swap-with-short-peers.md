# Hosts that swapped addresses lost their votes

Found by a model that tested the catalog. An earlier fix had caused it.

**Symptom.** Two added hosts, whose `Peers` listed only the seeds, swapped addresses. Both took new replica ids, and their groups stopped.

**Cause.** A swap was seen only if `Peers` gave the previous address to another host.

**Fix.** A directory at the stored address of another host takes part in no group, and dials that host at its own previous address. If a
host announces that address, the ids are kept. After 20 ET without one it has moved, and takes new ids, [if its groups can promote them](late-swap.md).

**Cost.** A host that takes over a dead host's address joins 20 ET later. If the two hosts of a swap have
never stored each other's address, the first is a moved host. Listing both in `Peers` avoids either.

**Tests.** `TestHostsThatSwapAddressesKeepTheirVotesWithOnlySeedsInPeers`, `TestOutdatedCopyAtTheAddressOfAnotherHostLosesNoCommittedEntry`.

**Rejected.** Keeping the ids at once: an outdated image on the machine of a stopped host would vote. Refusing handshakes during the wait
would end the check for a rollback early, and would not stop a sole voter.

**Replaced.** This mechanism is deleted, since [a new address needs a command](../clones-and-copies.md#a-command-instead-of-the-inference).
