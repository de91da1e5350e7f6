# A copy with only new `Peers` wrote to the original

Found by a model that tested the catalog.

**Symptom.** One added host of a drill kept its `--advertise-address`. The original got the drill's writes, or stopped.

**Cause.** Only a new own address marked a copy. That host used its stored addresses, cleared the marks of the other copies, and
gave them the address of its original.

**Fix.** A host that keeps its address while all its `Peers` change uses only those `Peers`, until it meets an unmoved host or a peer reaches it at
its address. A copy refuses it until then, and the refusal says to give it its own address. A hash of the last `Peers` keeps this
from recurring at each start of a host with private routes.

**Cost.** One more handshake after such a change. If the announced address leads to the copy inside the drill's network, that host still looks like one that was left behind.

**Tests.** `TestCopyThatAnnouncesItsOriginalsAddressNeverWritesToIt`, and three rows of `TestOutcomeOfEachMoveAndCopy`.

**Rejected.** Marking the host as a copy outright would let a drill absorb a real host that is given its `Peers` by mistake.
