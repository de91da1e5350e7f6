# A follower that cannot reach its leader

## Problem

If hosts A and C cannot reach each other and both reach B (`faults/bridge.json`), every group keeps committing, but calls
on C fail for the groups that A leads, and the reverse, for as long as the fault lasts. No result is wrong.

## Options

None of these was built, so there are no figures.

| Option | Why not |
|---|---|
| The leader hands over to a replica that reaches more members | Failure case F18 requires that the term does not change while the leader has two-way links to a majority, and two tests assert it for exactly this fault. The leader also cannot tell a broken link from a dead host, so heartbeat responses would need a count of reachable members, which is a new protocol version |
| The same, but only when C has waiting calls and asks through B | It passes today's F18 tests only because they put no load on C. One-way and changing faults would move leaders on the word of the worst-connected host. The balancer then returns the groups to A and C, which lead none, unless it also learns who reaches whom |
| B relays C's proposals | A call returns once C has applied the entry, and a read once C has applied the read index. So B would have to relay the log and snapshots too, with its own flow control: a second replication path |
| C fails its calls at once | C cannot tell the fault from an election, through which calls must wait |

If F18 is ever relaxed, the first option is the one to build. A leader hands over only to a voter whose count has exceeded
its own for a few election timeouts, and the balancer never chooses a lower count. Each handover then raises the count, so
a constant fault causes a bounded number of them.

## What works today

Once C has lost its leader, its calls end `NotLeader`, so a retry on another host is safe; the scheduler's client makes
one. Draining A and C moves their leaderships to hosts that both reach, and drained hosts still forward calls.
`TestDrainingBothEndsOfABrokenLinkRestoresService` shows both.

No promise is broken. The calls end within 2 ET with a true outcome (P1), reads fail instead of returning old data (P6), and
P4 concerns the group, which keeps committing. `TestCallsBehindABrokenLinkFailUntilItHeals` checks the outcomes that
`docs/faults.md` states.
