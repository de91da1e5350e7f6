# Refusals sustain a client's backlog

- **Found by:** the [third run of the cell](../cell-third-run.md), and traced by a model in that run's records.
- **Symptom:** At the full load, a pause of 3 s began a backlog that lasted a minute. The slowest 1% of calls waited 6 to 10 s for their first attempt.
- **Where:** Until the zone returned, only one load machine had writes that never committed, or took over 7 s. It sent the hottest group's 9,000 writes a second
  through one client, and got 4,000 to 13,000 `NotLeader` replies a second, also while it was a third idle. A host that is short of CPU time refuses its largest group first.
- **Cause,** as reproduced in virtual time: Each refused proposal backs off by itself, for up to ET, and newer ones take the room on the host. The oldest then stalls the window of its session,
  and the host idles. Once it commits, thousands of calls get a sequence number together, and most are refused. A backlog keeps that cycle going.
- **Fix:** Each commit ends the backoff of the group's oldest refused proposal, which so goes out before the next new one. The retry budget pays for it.
  Proposals of over 64 KiB keep their backoff, because repeating them would fill the link.
- **Cost:** A check of an empty queue for each commit.
- **Test:** `TestBacklogOfAPauseDrainsThroughRefusals`. [The next run on machines](../cell-fourth-run.md) was too disturbed to confirm the fix, and showed a second cause.

In virtual time, with 9,000 proposals a second and a window of 4,096, a mock host holds a limited number of proposals for 35 ms each, and pauses for 1 s.

| Its limit, and its capacity a second | Commits a second after the pause, before | After |
|---|---|---|
| 600; 17,100 | About 7,000, for the remaining 16 s | 16,100, and the backlog is gone after 2 s |
| 400; 11,400 | | 11,100, and the backlog is gone after 4 s |

## What did not show it

Five host processes on one machine, with the hottest group's rate on one client and a latency of 45 ms, recovered within a second from a pause, a kill, and a host with a
fifth of its CPU time. Those hosts hardly refuse. With one core each and 38,000 writes a second they refused 2,200 attempts, and the longest write took 655 ms before the fix and 432 after.

**Wrong guess:** that reads wait on a slow or restarted replica, and hold the group's window. The client left such a replica within a second.
