# A recovery takes the votes of replacement disks (open)

Found by a model that tested the operator's tools. Two hosts lost their disks, rejoined empty, and became the majority of a new group.
`recover --lost` for an old group then stopped the new one.

**Cause.** A fence covers every directory of its host.

**Why it is open.** No fix has been tried. The survivor does not record which directory had the replaced replica ids, and exempting
the latest one would exempt the lost disk of a host that has not rejoined.

**Test.** `TestRecoveryKeepsTheVotesOfReplacementDisks`, which is expected to fail.
