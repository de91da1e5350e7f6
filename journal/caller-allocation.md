# Callers that allocate during a garbage collection

## Problem

One collection of a 1 GiB application heap took p99 at 60,000 blocking calls a second to several hundred milliseconds, in some
runs. The stall needs a backlog that is deeper than any before it, so that the pools of requests and channels run empty.

A profile showed the cause: 0.5 to 0.6 s of mark assists on each host, 95% of them under `request.Acquire`. The bytes hardly
matter. Each goroutine has its own credit, and its first allocation makes it scan at least 64 KiB, about 0.2 ms of this heap.
Thousands of callers each paid that once, which lengthened the backlog, so that further callers found the pool empty.

## Options

| Option | Result |
|---|---|
| Preallocate 16,384 requests and channels | An earlier prototype: p99 459 to 27 ms. It costs 7 MiB in every process, and is used up once |
| A goroutine that refills a reserve | Not built. It must be scheduled just when thousands of callers are runnable |
| Requests in one array for each refill | Not built. One long call would keep its neighbours in memory, with their data |
| The caller that finds a pool empty allocates 128 objects, with their buffers | **Chosen.** One caller in 128 pays, and an idle host keeps nothing |

`ProposeOnce` also allocated for the encoding of its command, which was then copied. It now encodes into the request's buffer.

## Figures

`bench/peers -workload heap -volume nvme -warm-up 2s -duration 5s`, two cores a host, p99 in ms of each run.

| Setup | Before | After |
|---|---|---|
| Two hosts, 60,000/s blocking, on a busy machine | 606, 59, 635 | 82, 56, 54, 57 |
| Five hosts, 60,000/s blocking, on an idle machine, alternating | 43, 31, 30 | 33, 31, 40 |
| Five hosts, 400,000/s with `ProposeAsync`, alternating | overloaded, 240, 1,270 | overloaded, 48, overloaded |

After the change, the profiles have no assist in the library. With five hosts, each has only 12,000 calls a second, and the stall did
not occur in either version.

The last row is another problem, which this change does not address: the collector takes one of two cores, and the host needs about
1.4. Its one generator goroutine pays for its futures by the byte.

## Not built

Submission shards and a ring of slots. In a profile at 300,000 blocking calls a second, `Submit` takes 5% of a host's CPU time: the
quota 0.8%, the watchdog 0.6% and the inbox 1%. Parking and waking the callers takes 18%, and a ring would not remove that.
