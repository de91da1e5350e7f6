# The catalog kept a member whose writes failed

Found by a model that tested the catalog, for a learner, and by a review, for a voter. The learner was never canceled, and blocked
every later change of the catalog's voters. The voter was never replaced, so three such failures took the majority.

**Cause.** The catalog's leader judged its members by their last message, and such a host still answers heartbeats.

**Fix.** A member also counts as silent while the polls report it, as they do for a disk fault, and it lacks entries and stores
none. The timeouts are those of a silent member. No message is added.

**Cost.** A learner that a peer cannot reach, and whose snapshot takes more than three election timeouts, is canceled too.

**Tests.** `TestCatalogReplacesAVoterWhoseWritesFail`, `TestCatalogCancelsALearnerWhoseWritesFail`.
