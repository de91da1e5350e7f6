# Rounds, and one rule for holding work

Figures are from five two-core VMs whose network is a tunnel on the same cores, with the blocking `Propose` on any replica at 60,000/s,
unless stated. Other VMs loaded the same physical machines, and one build's p99 ranged from 19 to over 100 ms, so medians rank the options better
than tails. Times are in ms.

## The problem

A forwarded call had half of etcd/raft's p99. The [pacer](pacing.md) held it twice, left each report in a packet of its own, and took jitter for
queueing, so it also held a sequential caller.

| On idle VMs | Time | CPU time, with the tunnel |
|---|---|---|
| Round trip of 100 bytes; 8 KB; 30 KB | 1.45; 1.7; 2.9 | 0.28; 0.42; 0.92 on each side |
| Sync of 32 KiB: overwritten; sparse; overwritten with `O_DIRECT` | 0.35; 0.96; 0.32 | 0.15-0.2; 0.55; 0.13-0.18 |

So a forwarded call needs 3.3 ms, and a host needs at least four packets, four reads and one sync for a round with all its peers.

| Means, in one run each | 7fc4405 | Without its pacer | Rounds | With the early commit |
|---|---|---|---|---|
| Wait for the origin's loop | 2.6 | 1.0 | 1.6 | 1.7 |
| From the forward to the commit at the origin | 11.7 | 21.0 | 12.2 | 10.1 |
| One round trip; one write | 3.6; 0.9 | 6.2; 1.3 | 3.3; 1.0 | 3.5; 1.0 |
| Apply, and the caller's wake-up | 0.8 | 2.7 | 0.5 | 0.6 |
| Frames that a host receives, a second | 2,230 | 10,380 | 1,410 | 1,330 |
| Its syncs; its passes of the loop | 700; 2,430 | 620; 4,690 | 320; 1,950 | 310; 1,840 |

Each hand-off between goroutines takes 0.05-0.3 ms. The round trip is most of the time, and packets lengthen it.

## The design

A busy host starts one write in each round. When that ends, it takes its calls, and sends each peer one frame with all that it has. That is the
least number of packets and syncs. A forwarded call thus waits at each hop, for half an interval, and not once as we had planned: holding only at the
origin leaves three packets for each forward, which is the column without a pacer.

One run on each of three sets, with one connection for both directions and own entries on the fast path in all rows:

| | p50 | p99 | Cores outside the hosts |
|---|---|---|---|
| The pacer | 16.6, 16.1, 11.3 | 44, 46, 26 | 2.2-2.6 |
| Frames every 2 ms, writes at once | 15.0, 13.9, 11.4 | 46, 40, 30 | 2.2-2.4 |
| The same every 3 ms | 13.1, 13.2, 12.6 | 26, 27, 27 | 1.7-1.9 |
| One write and then the frames, every 1.5 ms | 14.1, 11.1, 11.3 | 38, 26, 29 | 2.4 |
| Every 2 ms | 13.9, 12.7, 11.3 | 34, 32, 32 | 2.0-2.2 |
| **Every 3 ms** | 13.2, 13.0, 12.3 | 27, 28, 24 | 1.5-1.7 |
| Every 4 ms | 15.6, 14.0, 15.1 | 28, 23, 26 | 1.0-1.4 |

## The rule

The interval is twice the least cost of a round, at most 3 ms, and scaled by the calls in flight beside the first. We rejected a rule on the rate of
rounds alone: a sequential caller makes one round for each round trip, which is above the rate that a busy host should have. Counting the calls in
flight exempts it by construction. Its p50 on the leader went from 3.7-4.3 to 2.1-2.4.

The first count had only records and local calls. With one busy group that is about one record a round, and a test in virtual time showed
60% more writes than needed. Forwarded calls now count too.

**The interval is a trade-off.** Four alternating runs, with three quarters of the cost instead of twice:

| | p50 | p99 | Shorter: p50 | p99 |
|---|---|---|---|---|
| Four cores | 9.0-10.1 | 14-16 | 6.0-7.3 | 11-14 |
| Two cores, on busy physical machines | 10.9-11.8 | 26-58 | 10.7-13.9 | 55-127 |

At 200,000/s, 8 ms on a saturated host gave a p50 of 45-48 against 50-69, and a p99 of 121-200 against 136-195. We kept one constant, for the smallest
machines. A host cannot see what its packets cost the tunnel, and we found no input that tells these cases apart without measuring queues again.
`ProposeAsync` on the leader pays for this: its acknowledgements now wait too, and its p50 rose by 0.7 ms.

With a 50 ms election timeout, a simulator seed refused calls during a graceful handover: admission took the holds for a queue. It now expects
the measured hold time, and the interval is at most a fiftieth of the election timeout.

The interval has since come to follow the packets' queue too: see [packets](packets.md).

## Smaller changes

| Change | Gain by itself |
|---|---|
| [The origin commits](early-commit.md) | 2 ms of p50 |
| Own entries stay on the fast path | Not separated here. In a prototype, 15-23% fewer bytes allocated |
| Blocking calls reuse their channels | They were 12% of a host's allocated bytes. No gain in latency that we could resolve |
| The senders are woken after the apply worker, so they run first | A lower p99 in 5 of 9 pairs, and equal in one: within the noise |
| The apply worker yields after 16 or 32 results | None; not kept |
| `GOMAXPROCS` 1; 3 | p99 45; 28, against 26 |

## What remains

- **The tail is stalls.** Of the 100 ms intervals with the most slow calls, about two thirds had a garbage collection on some host, and several a stall of
  the VM itself. A collection takes 8-26 ms every 1.7 s. Half of the allocated bytes are the caller's future and copy. We did not pool those: the
  watchdog and the leader's log can hold them after the call has returned.
- **A tenth of the load still takes about two thirds of the CPU time.** At 6,000/s a host runs as many rounds as at 60,000/s. An interval of 6 ms took
  1.95 cores instead of 2.27, and raised p50 from 12 to 17. A fifth of the rest is Go's scheduler and a tenth its monitor thread, which a library cannot tune.
- **At 240,000/s the slowest VM saturates.** Its senders then wait 3.5 ms for a core behind the callers, and each other hand-off 1-4 ms.

Wrong guesses: that fewer rounds would save the hosts CPU time at full load (they save it in the tunnel, and the hosts' profile is flat), and that the
collector does not matter because `GOGC=off` gained nothing (first touches of memory are expensive on these VMs).
