# A snapshot replaced the last copy of a committed entry (narrowed)

Found by a model that listed the conflicts that [a follower cannot detect](../log-conflicts.md).

**Symptom.** Hosts 1 and 3 commit an entry. Host 3 is rolled back while host 1 is down, and hosts 2 and 3 serve without the entry for several
terms, and compact their logs. Host 1 returns, installs their snapshot, and reports nothing.

**Cause.** Only the start of the next term shows host 1 that the leader's log lacks its entry. A replica forgot a compacted start after eight
further terms, or at a restart.

**Fix.** A replica keeps the starts after the last index that every member has stored, up to 256. It stores them with its snapshot and lists
them in its offers, and a receiver adopts them. The existing comparison then halts host 1, which keeps its data. The leader of a database
announced that index already. Now every leader answers the query that precedes a compaction. Release 0.5.0 reads all of this.

| Option | Result |
|---|---|
| Keep every start for good | Rejected on paper. Each snapshot's record of each group would grow by about 20 bytes with each election |
| Learn the index only before a compaction | Built first. A database that took one checkpoint in each run stored all its starts before it could drop any, so the list grew with each restart. Its leader now drops them whenever it computes the index. Another group's list can still grow in that way, until a run takes two snapshots |

**Cost.** One small message for each such query. While a member is absent, 24 bytes of memory for each election, and about 20 in each snapshot's
record and offer. With three voters, the group now stops when the witness returns: that halts, and its report takes the votes of the rolled-back
host. It did so already if the log was not compacted.

**What remains.** More than 256 terms during the absence, a witness that was removed from the group meanwhile, and starts that release 0.5.0 has dropped.

**Tests.** `TestWitnessOfARollbackKeepsItsEntryBesideACompactedLog`, and its control `TestVoterThatHasMissedManyCompactedTermsCatchesUp`.
