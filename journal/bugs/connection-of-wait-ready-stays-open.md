# The connection of `WaitReady` stayed open for five election timeouts

Found by the fleet with 1,000 hosts and an election timeout of 3 s, [which then waited longer](../fleet-complete-run.md). A model that reviewed
the changed checks noticed that.

**Cause.** A host released the connections to its catalog server only if its poll interval exceeded 5 ET. That was once the idle timeout of
every lane. Polls now use a lane that closes after 1 ET, so at intervals between the two only the bulk connection remained, unused.

**Fix.** The bound is 1 ET. The fleet waits 3 ET for its sockets again.

**Cost.** One more dial for a request that follows another after 1 to 5 ET, at those intervals.

**Limit.** With a `DeadHostTimeout` of at most 20 ET, the polls keep their connection, and the bulk connection still closes after 5 ET.

**Test.** `TestConnectionOfWaitReadyClosesWithinThreeElectionTimeouts`.
