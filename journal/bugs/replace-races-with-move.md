# `members replace` beside a move left groups with two voters

Found by a model that tested the catalog. While the cluster balanced onto the new host, the command exited with 0 and left 11 of
30 groups pinned with two voters.

## Cause

It checked that the replacement was no member before it pinned the groups, and recorded moves then finished. It also took a failed
`DescribePlacement` for the end of the moves.

## Fix

It checks again once the groups are pinned and the catalog has said that their moves have ended.

**Cost.** The command is refused in that case, and names `decommission` instead.

**Test.** `TestReplaceBesideAMoveLeavesNoGroupWithFewerVoters`.

**Superseded.** [The pin is now part of the change](../manual-changes.md), which replaces this mechanism and closes its remaining cases.
