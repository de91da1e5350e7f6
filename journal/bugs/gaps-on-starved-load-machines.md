# Gaps of seconds, and writes that a healthy host did not answer

- **Found by:** the [second](../cell-on-machines.md) and [third](../cell-third-run.md) runs of the cell, and traced by a model that tested the client.
- **Symptom:** Commit gaps of 3 to 4 s, a gap of over 2 s in the first seconds of load, and findings such as "host 7, which had no outage, did not
  answer write ... from 61.99 s to 65.88 s". At a plain 60,000 proposals a second, single rounds had a p99 above 100 ms.
- **Cause:** In the third run, the gaps and the missing answers belong to single load machines, not to the hosts. The outlier was a stall of one host.
  The second run's records were not examined.
- **Fix:** None in the library, apart from [one hang](heartbeats-hide-stalled-requests.md) that the search found.

## The load machines

All six use the same hosts. These are their own figures in the ramp at 74e2e426, in which no call on a host took over 1.7 s.

| Machine | Longest gap, s: warm-up | 20% | 50% | 100% | Unverified calls | Generator's lateness, p99, s | Segments retransmitted, seconds 25 to 50 and 50 to 85 |
|---|--:|--:|--:|--:|--:|--:|---|
| 10 | 2.0 | 3.2 | 3.4 | 8.6 | 54,773 | 10.3 | 10.3%, 6.4% |
| 14 | 0.2 | 0.2 | 0.4 | 2.2 | 26,482 | 1.8 | 0.0%, 4.7% |
| 9 | 0.3 | 0.2 | 1.7 | 2.2 | 6,736 | 1.1 | 1.2%, 3.2% |
| 11 to 13, the worst | 0.3 | 0.2 | 0.5 | 1.5 | 0 | 0.1 | 0.1%, 0.2% |

The four other runs agree: at most one load machine had more than 3 unverified calls, and only that one had a gap above 2 s.

"Did not answer" means that the client closed the connection without having read a reply, which it does after 3 ET of silence. It does not say
that the request reached the host. From second 62 to 66, host 7 had 2 to 5% steal and 14 to 18% idle time. The write's sender, machine 9, had 31 to 46% steal and
2 to 3% idle time, and retransmitted 5 to 9% of its segments. Its traffic crosses a tunnel on the same cores.

The clients prolong such a period. In one run, a load machine with 6,700 workers went from about 100 dials a second to 3,600 after one second with 62% steal.
Its user time doubled, and it had under 14% idle time until the load ended 16 s later.

The hosts read under 1 MiB/s from their disks in the ramp's first 6 s, so the second run's reads of cold objects remain untraced.

## On one machine

Run this scenario with `termraft fleet run` in a network namespace. From second 4 to 20, stop and continue the client process, or drop packets to and from
the hosts' client ports with `nft` (`numgen random mod 100 < 35 drop`). Each row is one run, on 14 cores.

```json
{"name": "starved-client", "seed": 5, "hosts": 5, "replicas": 5, "groups": 100, "managed": true, "tls": true, "workers": 1500,
 "load": "workers", "connect_before_load": true, "watches": true, "task_fraction": 0.5, "lease_s": 30,
 "phases": [{"name": "load", "duration_s": 20, "rate": 600, "read_fraction": 0.5}]}
```

| Fault | Longest gap, ms | Calls without a reply | First "did not answer", s | Longest call on a host, ms | Dials |
|---|--:|--:|--:|--:|--:|
| None | 7 | 0 | | 28 | 2,710 |
| Stopped for 0.1 s of each 0.2 s | 122 | 0 | | 38 | 2,703 |
| Stopped for 0.45 s of each 0.5 s | 464 | 0 | | 15 | 2,690 |
| 10% loss | 672 | 1 | 4.1 | 19 | 3,446 |
| 35% loss | 2,359 | 533 | 6.5 | 19 | 8,669 |
| 35% loss, release 0.5.0 | 1,794 | 471 | 3.4 | 36 | 8,584 |

**Wrong guess: that a stopped client process is enough.** Its monitor discounts late checks, and it dials no more than without the fault. Missing answers
appeared only with loss. Without any fault, but sharing a machine at a load average of 150, the scenario had a gap of 3.8 s and no missing answer.

## The outlier at 60,000 a second

It recurred once in twelve rounds, with 0.5.0: a p99 of 132 ms, and 279 refusals for pending data. The logs show that three hosts lost contact with host 3
within 20 ms, and took over its 60 groups. Host 3 then reported "the shortest round trip takes 104.479ms here, and 2.002ms on the median peer". The only other
round with a warning has the next highest p99, 53 ms, and a host that was "much slower than its peers". That run did not record steal, so it does not show why host 3 stalled.

Pausing one of five hosts for 0.25 s on one machine (embedded load, 300 groups, `zipf_s` 0.99, phases of 5 s) makes the hosts log a silent or slow peer, and raises the phase's p99
from 5 to 6 ms to 70 to 84 ms, in two runs of each release. It causes no refusal, so those are not reproduced.
