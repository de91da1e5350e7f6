# An old watermark took the votes of replaced disks

Found by a model that tested the operator's tools. In a cluster that had been recovered or upgraded, three disks were replaced in turn
while host 1 was down. At its return all three lost their votes.

## Cause

A fence, and a watermark of protocol version 4, name no directory, so they are echoed to every later one. A new directory outgrew them
only if a peer that held them ran during its first boot.

## Fix

A peer that has no watermark for a directory now echoes a generation above those of the host's earlier directories. A directory whose
replica ids are all new adopts it, which voids the old watermark. Earlier releases ignore such an echo.

Limiting a fence to the directories that the survivor knows was rejected: a lost host whose disk was replaced unseen would keep its
votes.

**Cost.** One more write at a new directory's first boot. A directory that an earlier release has created is not covered, nor is one
that meets no host that knew its predecessor.

**Test.** `TestFenceOfARecoveryTakesNoVoteFromALaterDisk`.

**Open.** `TestFenceTakesNoVoteFromADiskThatMeetsOnlyLaterHosts` is expected to fail, as is `TestFenceTakesNoVoteFromADiskThatAnEarlierReleaseCreated`,
which resets the stored generations to stand for that release. The catalog could give a new directory the generation of its host's last fence,
which needs a field in the host's record. A generation from the clock was rejected on paper: a survivor with a slow clock would store a fence that is already void.
