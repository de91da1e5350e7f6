# An image that resolved its previous name to itself kept its votes

Known from [clones-and-copies.md](../clones-and-copies.md), and reproduced by a model that tested the known limits.

**Symptom.** An outdated image with its original's `/etc/hosts` started at a new address while that was down. It elected a leader
with a host that lacked an entry, and the committed entry was lost.

**Cause.** The host's own resolver decided whether it was only renamed, and an image copies that too.

**Fix.** A renamed directory is a copy until an unmoved peer has dialed the previous address and reached its process. Otherwise it takes new
replica ids, as after a move.

**Cost.** The previous name must also resolve on the peers, and they must run this release. If not, the rename is a move, so a sole
voter needs `adopt`.

**Test.** `TestOutcomeOfEachMoveAndCopy/copy/an_image_resolves_its_previous_name_to_itself`.

**Wrong guess.** The journal said that the image looks the same as a renamed host. It does only to itself.

**Replaced.** This mechanism is deleted, since [a new address needs a command](../clones-and-copies.md#a-command-instead-of-the-inference).
