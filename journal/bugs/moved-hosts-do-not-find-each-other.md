# After a move of all hosts, groups without a seed had no leader

Found by a model that tested the catalog.

**Symptom.** All of 21 hosts moved, and the seeds started last. 12 groups never elected a leader, and the catalog kept running hosts as dead.

**Cause.** A moved cluster ignores the catalog's addresses, and asked for a missing one only its group peers, whose addresses it lacked too.

**Fix.** It also asks its contacts and the catalog's voters. A voter keeps the address in a forwarded registration for that purpose.

**Cost.** Those questions repeat every ET/2 for a host that has not started.

**Test.** `TestMovedHostsFindEachOtherThroughSeedsThatStartLast`.

**Rejected.** Trusting recent records of the catalog: a record's version also rises without a registration, so a drill would dial an original.
