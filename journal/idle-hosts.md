# The cost of an idle host

## The problem

Five idle hosts with 300 groups used 0.09-0.11 cores, as much as dragonboat with quiescence, and the target is a third.
A trace showed that the heartbeats themselves were under half of it. Each host's loop woke 60 times a second, for its own
tick and for its peers' heartbeats and replies, and the keepalives of every connection came on top. A wake-up of a halted virtual CPU
with cold caches costs more than the work that follows.

## Options

1. **Quiescence for each group.** It needs a protocol for entering and leaving that state, and a separate failure detector.
   Not built.
2. **A longer tick on a host without work** (chosen). A host with 5,000 groups already serves each one every third
   interval, so the protocol tolerates that rate, and no replica needs to know. Any flush, write or change of a peer's
   availability restores the normal interval in the same step.
3. **Ticks in phase** (chosen). A host that gets a peer's heartbeats in the second half of its own period ticks at once.
   Of any two phases, one sees the other in its second half, so neighbours merge.
4. **Keepalives sent on a read** (chosen, for the control lane), which puts them into the same burst.

Cores of all five hosts, three alternating runs on an idle VM:

| | Cores |
|---|---|
| Start | 0.089, 0.092, 0.083 |
| Options 2 and 3 (`970252b`); they were not measured apart | 0.042, 0.039, 0.039 |
| And option 4 (`6eae1ec`) | 0.032, 0.032, 0.031 |
| etcd/raft | 0.116, 0.118, 0.132 |

## The price

An idle leader that stalls for 0.7 election timeouts can lose its groups, where it took 0.9. So the long tick is not used
below an election timeout of 150 ms, or on a host that has recently been short of CPU time. `Member.LastContact` is up
to 0.6 election timeouts old on an idle leader. Failover takes no longer, since a follower's timer runs from the last
contact.

## A wrong guess: that no replica needs to know

The choice of a successor did depend on the rate. A follower counted as late after 1.5 intervals of silence, so an idle
leader took all its followers for late half of the time, and could not tell them from a silent one. A handover to that one
holds proposals for half an election timeout.

- Scaling the limit to the idle period (0.45 ET) was not built: a follower is excluded after 0.5 ET anyway.
- A follower is now late only if it has also left a heartbeat that was really sent unanswered for half an interval.
- That alone leaves a follower unsuspected for up to 3.5 intervals, against 1.5 on a busy host. So if the last contact is
  older than 1.5 intervals, the transfer waits for the answer to the next heartbeat, which the end of idleness sends at
  once. It costs one round trip, during which proposals are admitted.
- The successor is chosen before that wait. Taking the first follower to answer would ignore the leader counts.

## The transport's tick

With the catalog and the health samples, an idle host used 6 to 30% more CPU time than at 7812fe8, on six VMs. A trace showed
no additional frames. The transport's watchdog woke five times a second, more often than the heartbeats, and a build without it
saved 7 to 26%. It now waits for the next heartbeats while only the control lanes are in use. That left between 4% less and 13%
more than at 7812fe8. The price: a connection of an idle host that is cut off times out up to 0.3 election timeouts later.
