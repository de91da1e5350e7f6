# The older backup of a moved group served

Found by a model that tested [the comparison of backups](older-backup-serves.md). Hosts got different backups, between which a
group had moved. The voters with the older one served without the later writes.

## Cause

A restored voter asked only the voters of its own backup, and only a stored log counted as an answer. A sole voter asked nobody.

## Fix

Every restored voter asks the members of all its host's groups, and the host's contacts. A host also answers from the list of groups in
its backups, which counts if the asker has it as a member. A request reveals a conflict to its receiver too.

A host without a log, and outside the membership, is no evidence: it may lack the file with that group's latest backup.

At first a silent host got one election timeout. We had argued that dead hosts and late hosts with a newer backup look the same, and
that the group must serve beside dead ones. It need not: a restore already waits for its voters. Now the comparison lasts until every
host of the backups, of `Peers` and of the catalog has answered once or is excluded. The answers outlast restarts.

Removing only the timeout was not enough:

| Problem | Change |
|---|---|
| A replica that catches up after `recover` or `restore-group` has the same jump in its term, and would wait for unrelated hosts | The registry stores that the directory was restored |
| `declare-lost` needs the catalog, which did not form without most hosts | [The call makes its host found it](restore-onto-a-minority-of-peers.md) |
| The catalog did not know a host that only the backup names | A restored host names it |
| The status showed no cause for a replica with a log | It lists the awaited hosts |

The tests that timed out all left a host of `Peers` or of the backup off, or ran it for a millisecond, and expected service.

**Cost.** A restore waits for all hosts, and each restored voter's host connects once to every other host.

**Tests.** Those in `test/integration/restore_moved_group_test.go`.
