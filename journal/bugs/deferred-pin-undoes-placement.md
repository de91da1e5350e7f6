# A deferred pin undid a later `groups manage`

Found by a model that reviewed [the fix that added such pins](member-change-undone.md). The command succeeded, and the group was
pinned again once the host that had changed its voters reached the catalog.

**Cause.** A pin yields to a placement after the last version of the catalog that its host has seen. A host that had restarted during
the outage knew no version, and its pin yielded to nothing. A rebuilt catalog starts its versions again.
Also, a request for the recorded voter count wrote nothing, so a pin that
arrived after it could not see it.

**Fix.** A host stores that version whenever it sees a new placement of one of its groups. A request to manage a group is always written.
If the pin has no version of the current catalog, it yields to any placement once the catalog has the changed membership.

**Cost.** One write of the registry on a group's hosts for each placement, and one command for a repeated request. An earlier placement
that the group's voters have not seen counts as later, so [the cluster may undo the change](earlier-placement-voids-pin.md).

**Tests.** `TestDeferredPinNeedsNoOriginAndUndoesNoLaterPlacement`, `TestDeferredPinUndoesNoLaterPlacementThatReachesTheCatalogFirst`,
`TestDeferredPinUndoesNoPlacementInARebuiltCatalog`.

**Rejected.** Recording the membership's index with each placement changes the catalog's state, so replicas of two releases would
diverge. Comparing only the record's current index misses a placement that reaches the catalog before the group's report.

**Superseded.** [The pin is now part of the change](../manual-changes.md), which replaces this mechanism and closes its remaining cases.
