# A second recovery suspended the fences of one that had served

Suspected by a model that reviewed the fixes, and confirmed by a test. One recovered group had served, and `recover` was repeated with a longer
list of lost hosts. The first lost hosts then returned, kept their votes, and served the old group beside the survivor.

**Cause.** Until a recovery is checked, the survivor holds back the latest fence of each lost host. A repetition that changes no replica stores
no fence, so it held back that of the earlier recovery. After an objection that lasted for good, and a third recovery could delete the fence.

**Fix.** The record lists the lost hosts for which no fence has been stored since the last check. Theirs are neither held back nor withdrawn.

**Cost.** An optional field in the registry, which earlier releases ignore.

**Test.** `TestSecondRecoveryKeepsTheFencesOfTheFirst`.
