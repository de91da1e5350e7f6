# What each mechanism gains under churn

## Method

Each mechanism was switched off alone, with a build overlay. "Processes" means shortened copies of `scenarios/faults/` at
60,000 proposals a second, on a machine whose load average was 60 to 270. Counts are reliable there and latencies under
about 100 ms are not, so small delays were measured in the simulator's virtual time: five hosts, up to 0.5 ms a message
and 1 ms a disk operation.

## Step-downs

Processes: three runs of 4 s, each with 240,000 calls and about 380 step-downs in the 30 hottest groups. Simulator: one
group, 75,000 calls at 5,000 a second on all hosts, 45 step-downs. Without step-downs its p99.9 is 2.0 ms.

| Switched off | What happens instead | Failed calls, processes | Failed calls, simulator | p99.9 and maximum, simulator |
|---|---|---|---|---|
| Nothing | | 0, 0, 0 | 0 | 2.1, 3.5 ms |
| Waiters outlive a step-down | The leader ends its calls | 189, 242, 254 `Unknown` | 23 `Unknown` | 2.1, 3.5 ms |
| Re-proposal | A rejected or superseded attempt ends the call | 578, 716, 554, nearly all `NotLeader` | 65 `NotLeader` | 2.1, 3.4 ms |
| Calls wait for a leader | They are refused during the transfer | 2,600, 1,969, 2,829 `NotLeader` | 158 `NotLeader` | 2.2, 3.2 ms |
| Holding appends after `TimeoutNow` | The leader keeps appending, so its successor can lose the vote | 0, 0, 0 | 0 | 13.9, 18.9 ms |
| `TimeoutNow` without the acknowledgement | Hold, wait for the acknowledgement, then send | 0, 0 | 0 | 2.3, 3.4 ms |

Not waiting for the acknowledgement was expected to matter, and at these delays it gains 0.2 ms at p99.9.

## The choice of a successor

A successor that ignores `TimeoutNow` costs its group ET/2. Three cases did, each now a script in
`internal/sim/balance_test.go` that requires less than 50 ms:

| Case | Before | Remedy |
|---|---|---|
| The successor went silent 40 ms ago | 513 ms | A follower with an append unanswered for ET/50 is chosen last |
| It begins to drain at that moment | 555 ms | The transfer is cancelled when its frame says so |
| It has just restarted | 548 ms | It must answer a heartbeat first |

The third was not foreseen. A restarted host leads no group, which made it the preferred successor, and within a tick it
still looked caught up. The remedy took the longest gap of `variations/restart-under-churn.json` from 486 to 141 ms
(processes, one run each).

## Crashes

| Refused-connection detection (processes, SIGKILL) | Longest call | p99 |
|---|---|---|
| On | 317, 64, 38 ms | 193, 23, 21 ms |
| Off | 1,042, 1,039, 1,042 ms | 807, 778, 791 ms |

| Order of campaigns (simulator, 220 groups that lose their leader) | Terms used | Gap: median, p99, maximum |
|---|---|---|
| Staggered by ET/64 (kept) | 220 | 3.2, 33.5, 34.2 ms |
| All at once | 231 | 2.9, 7.8, 102.1 ms |
| A random delay of up to ET | 220 | 166, 654, 739 ms |

Campaigning at once was expected to split most votes. It does not, because a pre-candidate yields to a better one. It is
faster at p99, and the stagger is kept for the maximum, which is the target.

## Restarts and catch-up

| Processes | On | Off |
|---|---|---|
| Drain on close: longest gap in a rolling restart | 45, 67, 65 ms | 36, 53, 28 ms |
| Paced catch-up, 1 GiB: p99 | 34, 51 ms | 19, 32 ms |
| Paced catch-up: time until all replicas vote | over 8 s, 10.5 s | 6.1, 6.1 s |

**Neither shows a gain here.** On loopback a closed port refuses at once, so an undrained exit is an election of a few
milliseconds; and the fleet stops a host's load before it closes the host, so no call was in flight. Drain is kept for
callers that do not, and for machines that go silent after the process, where the gap would be ET. Without pacing (no rate
limit, no limit on concurrent transfers) the rebuild was faster and p99 no worse. This machine's disk and loopback are far
faster than the limit of 256 MiB/s. Pacing is kept for slower disks and links, on which its gain was not measured.

## Outages that fed themselves, and other additions

Processes, one run each, before and after the change.

| Change | Before | After |
|---|---|---|
| The balancer ignores a silent host's last leader count, and counts the transfers that it has begun. The others had exchanged 40 leaders a second for as long as the host was away | 301 elections in 8 s | 133, of which 120 are needed |
| The client has one retry queue, and makes no attempt while no replica accepts connections: p99 delay of `Send` in a power loss | 1,208 ms | 201 ms |
| It then sends the backlog as the hosts answer | 201 ms | 3.7 ms |
| A removed replica ends its calls, and a removed leader commits its log first: longest call, `Unknown` | 1,801 ms, 21 | 34 ms, 0 |
| The promotion job ends when it has no work: goroutines of a host after a replacement, from 417 | 540 | within the limit of 474 |

[churn-slow-hosts.md](churn-slow-hosts.md) has the gains of the handover from slow hosts.
