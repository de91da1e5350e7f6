# Short terms prevented the repair of a lost database

Found by a model that tested the core. At 13 or more terms a second, a replica that had lost its database got no snapshot.

**Cause.** Its request needed a heartbeat, and the leader's offer the next tick, both in one term.

**Fix.** The replica sends its request as soon as it follows a leader, and the leader answers the first request of a term at once.
Ticks still pace the repetitions. The request is a `HeartbeatResponse` for round 0, which confirms no read, and which earlier releases accept.

**Cost.** One more request and offer in each term while a repair is outstanding.

**Test.** `TestLostDatabaseIsRepairedDuringShortTerms`.
