# A recovery takes the votes of replacement disks

Found by a model that tested the operator's tools. Two hosts lost their disks, rejoined empty, and became the majority of a new group.
`recover --lost` for an old group then stopped the new one.

**Cause.** A fence covers every directory of its host.

**Fix for a disk that runs.** A survivor already holds its fences back while it asks the lost hosts. A directory that has votes, but none in a
replaced lineage, now answers with its id, and the fence covers all other directories. Letting that directory raise its generation instead was
rejected, because that would also void the fence of another group's recovery.

**Why it is open for a stopped disk.** The survivor does not know which directory votes in the replaced lineage: the group may have promoted a new one
without it. Exempting the latest directory of a host that has had several was tried. The test passed, but two lost hosts whose disks had been
replaced before the loss then served the old group beside the survivor. Asking each directory before it sees its fence was not tried: it needs
the replaced lineages for ever, and a new step in the peer protocol.

The survivor alone cannot decide: (a) hosts 2 and 3 lose their disks, and the new ones never vote in the group; (b) the disks are replaced in turn while the survivor
is cut off, and the group promotes both. The survivor meets the new directories only after both replacements, stores no later entry, and gets the same command.
Only (b) needs the fence.

`TestRecoveryWithTheReportsOfReplacementDisksKeepsTheirVotes` shows the remedy.

**Test.** `TestRecoveryKeepsTheVotesOfStoppedReplacementDisks`, which is expected to fail.
