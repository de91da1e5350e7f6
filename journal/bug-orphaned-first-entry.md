# `init` never finishes beside an orphaned entry 1

Found by the simulator, which repairs it by emptying all hosts. Open; no fix was tried.

If a majority of the catalog's initial voters is emptied during `init`, a host that has stored the catalog's entry 1 keeps it. That
entry names replicas that no longer exist, and the repeated `init` does not finish. Empty that host too.

**Test,** expected to fail: `TestInitFinishesAfterAllButOneHolderOfItsFirstEntryAreWiped`.

A similar hang of `CreateGroup` after a rebuild of the catalog did not show in a script in which one of three voters had an
uncommitted entry 1. The group committed with either founder, after a restart of that voter, and after a wipe of it or of another.
