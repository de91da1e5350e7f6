# A restart forgot the witnesses of a restore

Found by a model that tested [the fix for an empty witness](empty-host-witnesses-restore.md). Host 3 had met host 1, and restarted while it waited for
host 5. Host 1 had lost its disk, so host 3 then waited for it for good. Its status said to start it empty, which would have left one vote of three.

**Cause.** The answers were only in memory. The advice assumed that a cluster which has served no longer needs the waiting host.

**Fix.** The host state lists the voters that have answered. It is in the directory that they have checked, so a repeated restore begins
without it. A directory that starts as a copy, or damaged, drops the list. The status names `adopt` and a new restore of the missing voter,
and permits emptying only if all groups of the host commit without it.

**Wrong guess.** The first advice left the voter on its new restore. The groups served, but the catalog had begun with that host's empty
directory as one of two voters, and lost its majority. The host now returns to that directory, [in that case only](restore-advice-stops-groups.md).

**Cost.** At most one more write for each voter after a restore, and an optional field that earlier releases ignore. A block image from
during the wait keeps the answers so far, so it has only the ordinary check for a rollback against those voters, like an image from after the wait.
[Two waits remain](restore-waits-for-every-voter.md).

**Tests.** `TestWitnessOfARestoreSurvivesARestart` and `TestRepeatedRestoreWaitsForTheCurrentDirectoryOfAnEarlierWitness`.
