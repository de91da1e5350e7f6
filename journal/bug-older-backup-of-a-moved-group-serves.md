# The older backup of a moved group served

Found by a model that tested [the comparison of backups](bug-older-backup-serves.md). Hosts got different backups, between which a
group had moved. The voters with the older one served without the later writes.

## Cause

A restored voter asked only the voters of its own backup, and only a stored log counted as an answer. A sole voter asked nobody.

## Fix

Every restored voter asks the members of all its host's groups, and the host's contacts. A host also answers from the list of groups in
its backups, which counts if the asker has it as a member. A request reveals a conflict to its receiver too.

A host without a log, and outside the membership, is no evidence: it may lack the file with that group's latest backup.

**Cost.** A restored group's first election waits one election timeout if one of those hosts is down.

**Test.** `TestOlderBackupOfAMovedGroupDoesNotServe`.

## What remains

All voters of the older backup have that one, and they reach no host with the newer one before their first election. Two runs: (a) the
other hosts are dead; (b) they have a newer backup, and start later. The voters have the same bytes and packets in both, and in (a)
they must serve. Halting them later would give up writes that no backup has.
`TestOlderBackupDoesNotServeBeforeTheHostsWithTheNewerOneStart` is expected to fail.
