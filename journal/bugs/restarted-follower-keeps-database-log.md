# A restarted follower of an idle database group kept its log

Suspected by a model that read the code, and confirmed by `TestRestartedFollowerOfAnIdleDatabaseGroupReleasesItsLog`. The follower
kept the log for absent members, although none was absent, until the next entry or until space was scarce.

**Cause.** The leader sends a `RetentionNotice` only when the index changes, and a follower keeps that index only in memory.

**Fix.** A follower whose compaction waits, and that has no index, sends its leader a notice with index 0, once in each term. That
resets the leader's value, so it announces the index again. The leader's code is unchanged, so the protocol keeps its version.

**Cost.** One message and one announcement. If a broken connection loses either, the log stays as it did before.
