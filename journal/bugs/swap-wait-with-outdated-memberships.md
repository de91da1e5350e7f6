# A host waited forever for a swap with a decommissioned host

Found by a model that tested [the fix for late swaps](late-swap.md), which had caused it. While host 1 was down, its groups were
repaired and host 2 was decommissioned. Host 1 then started at the address of host 2, and served nothing until `adopt`.

**Cause.** Only the host's stored memberships decided whether a group needed its vote, and a waiting host receives no later ones.

**Fix.** After 20 ET it sends the index of each such membership to the catalog's voters. The wait ends if one has, for every group, a later
membership that does not need the vote, or its destruction. Their answers also carry the catalog's own membership.

**Cost.** Two fields of the survey, and one request to each of those voters per ET of the wait. Earlier releases ignore it, so the host keeps waiting.
It also does if a recovery or a rebuild has replaced the lineage.

**Test.** `TestHostDoesNotWaitForItsSwapPartnerIfItsGroupsHaveMoved`.

**Rejected.** Asking only whether the partner is decommissioned misses a dead partner whose groups have been repaired.

**Replaced.** This mechanism is deleted, since [a new address needs a command](../clones-and-copies.md#a-command-instead-of-the-inference).
