# One host's refusal ended a watch during an outage

Found by a model that tested the clients. Release 0.5.0 has it too.

**Symptom.** One host of three refuses a client's connection, and the other two are down for 24 s. The client's watch ends with `access.ErrForbidden`,
although the manual says that this needs a majority.

**Cause.** An opening that reaches no host fails with the first replica's dial error. An older rule took any `access.ErrForbidden` of an opening
as final, which bypassed the count of refusals.

**Fix.** That rule is deleted. A refused request is still permanent, and refused connections are counted. One suffices only until a replica has accepted the watch.

**Cost.** A watch that a minority refuses waits for the other hosts.

**A regression of the first fix,** which always needed a majority, found by a model that tested it: a new client that all replicas refused waited for ever if half of its seeds
were down. It cannot look the replicas up, so it counted its seeds. A second fix exempted a client that knew no replicas, and missed one with `Addresses`, which all count as replicas.

**Tests.** `TestWatchEndsOnlyIfAMajorityRefusesItsConnection`, `TestWatchOfARefusedClientEndsAlthoughMostHostsAreUnreachable`.

**What the last fix costs.** A new watch of a client with `Addresses` ends after 10 s if all replicas are down and a host without a replica forbids the client. 0.5.0 waited then.
