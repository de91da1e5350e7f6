# A recovery of a destroyed group could pass for one of its successor

Found by a model that read the catalog's code. A recovery adds one to a lineage's 16-bit counter, so counters within 64 of each other
count as one group. A new lineage avoids only the last destroyed one, and is that close to each earlier one in about 1 of 500 cases.

**Fix.** The recovered host stores the exact lineage that it has replaced. If the catalog lists that as destroyed, the host neither
reports the recovery nor serves.

**Cost.** That replica stays until `DeleteGroup`, as its status says.

**Test.** `TestRecoveryOfADestroyedGroupDoesNotPassForOneOfARelatedLineage`.

**Open.** The offline plan, and a host that the catalog does not answer, have only the counters. `drawLineage` runs in the catalog's
`Apply`, so avoiding every destroyed lineage there would make replicas of two releases diverge, unless a new protocol version guards it.
It also cannot work for ever, since the counters run out after 500 to 1,000 groups with one id. The proposer cannot choose a safe random
value either: the draw also depends on the command's position. `TestNewLineageIsUnrelatedToEveryDestroyedOne` is expected to fail.
