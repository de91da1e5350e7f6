# A sole voter could not add an empty host without the catalog

Found by a model that compared the fixes with the promises. While another peer was down, `AddMember` returned nil, and the empty host
never joined. Membership changes must work without the catalog.

**Cause.** Since [an earlier fix](retired-sole-voter.md), an empty host ignores a sole voter's heartbeat, which a retired volume
sends too. That also ignored the one difference between them: somebody has called `AddMember` on the running process.

**Fix.** After a call that adds a host, also a repeated one, the caller's host invites it until it answers with an incarnation or is
removed. The invitation uses the flag of a catalog's answer, so earlier releases accept it. It is not stored, so no volume repeats it.

**Cost.** One survey for each such call, repeated once in each election timeout while the added host is down.

**Tests.** `TestEmptyHostIsAddedByASoleVoterWhileAllOtherHostsAreDown`, `TestEmptiedMemberWaitsUntilASoleVoterAddsItAgain`.

**A safe refusal.** An emptied member does not rejoin a sole voter without such a call. No rule can
both admit it and pass `TestEmptyHostDoesNotJoinTheSoleVoterOfARetiredCluster`: the two running hosts have the same disks and
messages, and only the disk of the stopped host differs. Joining would acknowledge writes in a retired cluster, so the host waits, and
its status names the call.

The simulator's operator does not make that call. So `TestSeedsWithLostTails -first-seed 637 -seeds 1` did not settle at 926a17de: after a rebuild of the catalog, an emptied host
reached only its sole voter, and a third host that was declared lost stayed down. The emptied host's error named `members add`.
