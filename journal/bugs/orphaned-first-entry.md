# `init` and `CreateGroup` never finished beside an orphaned entry 1

Found by the simulator, whose operator repaired both.

## `init`

**Cause.** If a majority of the catalog's initial voters was emptied during `init`, a host that had stored entry 1 kept it. That entry
named replicas that no longer existed, and only the coordinator could discard its own.

**Fix.** An uninitialized holder describes its entry. Once all initial voters have answered that they are uninitialized, the coordinator
has it deleted if the ids that remain are no majority, or do not include the holder's. The simulator no longer empties the hosts.

**Cost.** None: an uninitialized host has no data. A holder that runs an earlier release must still be emptied.

**Test.** `TestInitFinishesAfterAllButOneHolderOfItsFirstEntryAreWiped`. `spec/init.pml` does not have this rule.

## `CreateGroup`

**Cause.** A rebuilt catalog lacked the destruction of a group that had never committed. Once it had destroyed a later group with
that id, it ignored the first one's report, and its holder neither deleted the log nor enrolled.

**A safe refusal.** The log stays until `DeleteGroup`, which the error of `CreateGroup` names, and which the simulator's operator calls.
`TestCreateGroupWaitsBesideTheFirstEntryOfAForgottenGroup` asserts that.

**Tried.** Deleting such a log if it has no command [deleted groups that nobody had destroyed](forgotten-group-deleted.md).
