# A majority with the older backup served

Found by a model that tested the operator's tools. The runbook said that groups from different backups halt, but only the host with the
newer backup did.

## Cause

Different backups give different lineages, and nothing compared them before two equal ones elected a leader.

## Fix

A restored voter asks the other voters for their lineages before its first campaign. It stores a conflict, and halts in every later
run. One incarnation for each backup was rejected: it would stop the equal groups too, and hosts may get different sets of files.

**Cost.** One more round trip before a restored group's first election. [A later change](older-backup-of-a-moved-group-serves.md) extends the comparison to every host.

**Test.** `TestMajorityWithTheOlderBackupDoesNotServe`.
