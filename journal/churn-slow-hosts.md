# Hosts that are slow but not failed

[suspicion.md](suspicion.md) has the current rules for slow hosts, and [admission.md](admission.md) those for refusals.

## Problem

`faults/flaky.json` gives one host 20 ms of delay and 1% loss. It passes every timeout, so there was no election, and a
fifth of the groups had a p99 of 400 ms for as long as the fault lasted. With embedded load, 144,742 calls also ended
`NotLeader` in a fault of 4 s.

## Options

| Option | Verdict |
|---|---|
| Compare the hosts' commit latencies | Not built. A host that has handed over has no measurement left, so the balancer would return its groups. Forwarded calls also put a slow leader's latency into its peers' figures |
| Mark the host unavailable, as a drain does | Not built. A permanently distant host would then fail `CheckSafeToStop`, block membership changes and refuse explicit transfers |
| Round trips of the heartbeats | Not built. Loss stalls the data lane, which has thousands of writes a second, and rarely the control lane, which has ten |
| **One timestamp a tick on the lane in use, plus the log's write time; a preference only** | Kept. No extra frame, and one byte in the other frames |

A host is slow once its figure has exceeded three times its peers' median plus ET/100 for 0.5 s, and stays so for 3 s
after that ends. The figures below had a margin of 5 ms; ET/50 missed a disk with 30 ms a write in the simulator. To
keep an overload from moving from host to host, a saturated host never counts as slow, nor does one that finds a quarter
of its peers slow already. So of five hosts, only one hands over.

## Gain

Real processes on a busy machine, load from clients, 5.5 s of flaky links, two runs each, in milliseconds.

| | p99 in the fault's last second | p99 of the run | Longest gap |
|---|---|---|---|
| Hand over | 3.2, 24.6 | 709, 449 | 1,058, 601 |
| Keep the groups | 397, 414 | 422, 496 | 436, 406 |

The handover itself crosses the bad links, and a call that is proposed again crosses them several times. So it costs one
longer gap, and pays only if the fault lasts for more than a few seconds. In `variations/slow-hosts.json`, which adds
step-downs, 2,018 calls on the flaky host ended `Unknown`; their retries committed.

## Wrong guesses

- **The refusals came from the slow leader.** After the handover there were still 151,102 `NotLeader`, and 9,487 requests
  never committed. A follower forwarded only while it had every entry that the last heartbeat called committed. With a
  data lane 200 ms behind the control lane, that was never. Allowing ET/2 of lag gave 6,588 and 0 (one run each).
- **Slowness does not depend on leading.** On 200 one-core machines with three hosts each, the machines of the hot groups
  were short of CPU time, which a loop's own busy share does not show. They handed over, recovered and relapsed: about 20
  leader changes a second. The 3 s now double at each relapse, up to a minute. That did not end it; a margin for the
  lateness of the host's own ticks did (`fleet-starvation.md`).
- **A slow disk hurts the groups that its host leads.** With 50 ms a sync, p99 was 17.9 ms, as in the calm runs of that
  minute: four followers commit without the leader's copy. The disk is in the figure because an election on that host
  does wait for it, and because the leader's copy is needed once other hosts fail.
- **A handover ends the clients' wait.** Their earlier proposals stayed on the slow host, which completed enough others to
  count as healthy. The client now also sends them to the new leader: p99 in `faults/slow-apply.json` fell from 1,737 to
  729 ms (one run each).

## Not solved

If two hosts cannot reach each other and both reach the rest (`faults/bridge.json`), each one's median is normal. Calls on
one for the groups that the other leads fail until the link returns; see [broken-links.md](broken-links.md).
