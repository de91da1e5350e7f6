# The first host of a swap lost its votes if the second started late

Left open by [the fix for swaps](swap-with-short-peers.md). If the hosts started over 20 ET apart, a group that had no majority
without the first one stopped until `adopt`.

**Cause.** The partner's silence counted as evidence of a move, after which the host took new replica ids that no majority could promote.

**Fix.** The timeout applies only if each of the host's groups, the catalog included, has a majority without both hosts. Otherwise the
host waits until the partner answers: at its previous address that confirms the swap, and elsewhere it shows a move.

**Cost.** A host that takes a dead host's address, and has such a group, now serves none of its groups until `adopt`, which its status
names. That one group needed `adopt` before too.

**Tests.** `TestHostKeepsItsVotesIfItsSwapPartnerStartsLate`, `TestHostDoesNotWaitForItsSwapPartnerIfItsGroupsCanPromoteIt`.
`TestOutdatedCopyAtTheAddressOfAnotherHostLosesNoCommittedEntry` expected new ids after the timeout. It now expects no answer while the
copy waits, then starts the partner elsewhere, and repeats its checks with the new ids.

**Replaced.** This mechanism is deleted, since [a new address needs a command](../clones-and-copies.md#a-command-instead-of-the-inference).
