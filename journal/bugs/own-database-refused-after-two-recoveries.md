# A group's own database is refused after recoveries by two releases

Open. Found by a model that tested the [third fix for adjacent lineages](lineages-related-by-chance.md), which caused it.
fd99a5c recovered a group, and the survivor started once without its database. The database was put back, the data directory was copied, and this
release recovered it again. The group stayed down: "the database has applied index 506, which is not from this log". The data is kept.

**Cause.** `isDatabaseOfLog` requires the label to have the origin of the second recovery. The label predates the first, which kept no origin.

**Attempts.** None. That label looks like one of a destroyed group with an adjacent counter, and undoing the check would serve such a group's data.
The status said "a new group needs empty databases", which invited deleting the only copy. It now says to keep the database.

**The two runs.** After the first recovery has ended, the directory has no trace of the lineage that it replaced. (a) The group's own database is put back. (b) That of
a destroyed group with an adjacent counter and the same applied index is put back. Both were last written before history tags existed, and both labels have a
lineage with the previous counter and random other bits. Only (a) may be resumed.

**Test.** `TestDatabaseIsResumedAfterRecoveriesByTwoReleases`, which is expected to fail.
