# A copy with an original's address in `Peers` writes to the original (open)

Known from [clones-and-copies.md](clones-and-copies.md), and reproduced by a model that tested the known limits.

**Symptom.** The image of a stopped host starts at a new address, with an original in its `Peers`. It joins with new replica ids, and its
clients' commands commit in the original cluster. No committed entry is lost.

**Why no fix exists.** Two runs: (a) host 3 stops, and its volume is attached to a new machine; (b) host 3 stops, and a block-level
image is attached there. All hosts have the same bytes, flags and packets. Two releases document that (a) joins without a command,
and (b) must not join. Requiring `adopt` would not even separate them, since an empty host with those `Peers` joins and serves too.
A drill needs only new addresses in `Peers`, or its own certificate authority.

**Test.** `TestCopyWithAnOriginalInItsPeersDoesNotWriteToIt`, expected to fail.
