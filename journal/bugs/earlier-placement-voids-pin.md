# An earlier placement voided a deferred pin

Found by a model that tested [the fix that caused it](deferred-pin-undoes-placement.md). `groups manage` ran while a host was down. That host
started during an outage of the catalog, `members add` on it exited with 0, and the cluster later undid the change.

**Cause.** Every placement that the pin's origin had not seen counted as later than the pin.

**Fix.** The voters that acknowledge the pin say which placements they have seen. The origin waits for two, since one may be new, raises the
pin's version, and sends it again before the command returns.

**Cost.** Two fields of the survey, which earlier releases ignore. The command waits up to 1 ET if only one voter answers, and for a second
write and round trip if the version rises.

**Test.** `TestDeferredPinOverridesAnEarlierPlacementThatItsOriginMissed`.

**Open.** If none of those hosts has seen the placement, because they were down or the catalog failed right after it, the change is still
undone: `TestDeferredPinOverridesAnEarlierPlacementThatEveryVoterMissed` is expected to fail. They see the same as after a later placement
that reaches the catalog first. Letting the pin win there is worse, since a group that is silently pinned is never repaired.

**Rejected.** Letting each receiver raise the version: one that gets the pin late, or again, would undo a later placement.

**Superseded.** [The pin is now part of the change](../manual-changes.md), which replaces this mechanism and closes its remaining cases.
