# A majority that moved under a leader of protocol version 4 could not be adopted

Known from [clones-and-copies.md](../clones-and-copies.md), and reproduced by a model that tested the known limits.

**Symptom.** Two of three hosts moved within one election timeout. 20 of 30 groups stayed stopped after `adopt`.

**Cause.** That leader promotes both new replica ids in one entry, before it notices the loss of its quorum. The joint membership needs the old and the new ids.

**Fix.** For 2 ET after it has taken adoptable ids, a host drops the messages of peers with protocol version 4. A leader without a quorum has resigned by then.

**Cost.** A host that moves during an upgrade from that version joins 2 ET later.

**Test.** `TestAdoptableIDsAreHiddenFromAVersion4LeaderUntilItWouldHaveResigned`.
