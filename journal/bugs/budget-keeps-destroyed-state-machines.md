# The state machines of destroyed groups stayed in memory

Found by a model that created and destroyed groups with events. Eight of them left 385 MiB on every host.

**Cause.** The host's event budget refers to a hub until its events are evicted, and the hub's functions referred to the replica.

**Fix.** A closed hub drops those functions.

**Cost.** None. The empty hub itself stays until the eviction.

**Test.** `TestBudgetKeepsNoStateMachineOfAClosedHub`.
