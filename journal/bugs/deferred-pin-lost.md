# A deferred pin was lost with its host, or never stored

Found by a model that tested [deferred pins](member-change-undone.md). The cluster undid a `members` change once the catalog was back.

| Cause | Fix | Test |
|---|---|---|
| The command returned before the pin was sent, and its host then failed | It waits until another voter has answered a request that follows the pin | `TestDeferredPinSurvivesTheFailureOfItsOriginRightAfterTheChange` |
| Only that host sent the pin, so a member that returned later reported the change without it | Every member that has the pin repeats it | `TestDeferredPinReachesAMemberThatReturnsAfterItsOriginHasFailed` |
| `ErrApplyTimeout` counted as a failure, although the change was committed | Every change that may take effect defers a pin | `TestPinIsDeferredForAChangeThatItsOriginHasNotApplied` |

**Cost.** Without the catalog, the command takes one more round trip, or one election timeout if no other voter answers.

**Open.** If the catalog returns during the change, a report and a move can precede the pin by milliseconds
(`TestDeferredPinEndsTheMoveThatUndoesItsChange`). That showed in 2 of 48 runs with different start times of the catalog. These
were considered, and not built:

- The pin cannot withdraw the move, because the group's leader may have begun it, and earlier releases would apply the pin differently.
- A pin before the change must be withdrawn if that fails. A lost withdrawal would leave the group without repairs.
- Members could withhold their reports during the change, but a rebuild and a recovery rely on those reports.

**Superseded.** [The pin is now part of the change](../manual-changes.md), which replaces this mechanism and closes its remaining cases.
