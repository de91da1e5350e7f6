# A copy with an original's address in `Peers` wrote to the original

Known from [clones-and-copies.md](../clones-and-copies.md), and reproduced by a model that tested the known limits.

**Symptom.** The image of a stopped host starts at a new address, with an original in its `Peers`. It joins with new replica ids, and its
clients' commands commit in the original cluster. No committed entry is lost.

**Cause.** Two runs: (a) host 3 stops, and its volume is attached to a new machine; (b) host 3 stops, and a block-level
image is attached there. All hosts have the same bytes, flags and packets, and (a) joined without a command.

**Wrong guess.** *No fix exists.* The runs are equal, but nothing requires (a) to join by itself.

**Fix.** [Both wait for `adopt`](../clones-and-copies.md#a-command-instead-of-the-inference).

**Tests.** `TestCopyWithAnOriginalInItsPeersDoesNotWriteToIt`, `TestMovedHostWaitsForTheOperator`.
