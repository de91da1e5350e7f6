# Scheduler: the pipelined protocol and the client's failover

## Problem

Five two-core hosts must serve 60,000 proposals a second from client processes with p99 under 8 ms, and a failed host
must not stall its groups' clients for longer than the election does.

## Data path

A request costs a share of one client write, one server read, one server write and one client read. Each side has one
reader and one writer for a connection, and batches whatever is ready. In a CPU profile of one host at 60,000/s, writing
replies took 8% and `Apply` 8%.

All runs: five `termraft serve` processes pinned to two cores each, 300 groups, zipf 0.99, Poisson arrivals, 128-byte
payloads, one client, 4 s each, alternating, on a 32-core VM that ran other work (load average 17).

| Client writer | p50, ms | p99, ms | Cores, all hosts | Client cores |
|---|---|---|---|---|
| Writes as soon as it can (kept) | 1.26, 1.14, 1.11 | 3.29, 2.78, 2.16 | 6.83, 6.55, 6.35 | 1.73, 1.71, 1.73 |
| Sleeps 200 µs after each write | 1.22, 1.14, 1.24 | 2.29, 2.08, 2.54 | 6.09, 6.07, 6.26 | 1.40, 1.33, 1.33 |

The expectation was that pacing would add its 130 µs to p50. It did outside the library call, but the call became about
as much faster. It saves 7% of the hosts' CPU, and the latencies overlap. It was not kept because it would delay every
request of a sequential caller whose reply takes less than the sleep. Pacing only while several requests are in flight
is the next thing to try. The experiment is one `time.Sleep` after `flushBuffer` in `writeRequests`.

Earlier runs of the kept variant, at load averages of 16 to 27, had p99 of 8.9 and 14.1 ms. In the first, p99 was 8.0 ms
inside the library call and 1.6 ms outside it; the second did not record the split. At 300,000/s (load average 26) p99
was 37 ms and nothing failed. An attempt at 600,000 operations a second measured only the single-threaded generator.

## Failure detection

| Option | Verdict |
|---|---|
| Pings | Not built. A host that is cut off from its peers answers them while its proposals wait for 2 ET |
| A timeout for each attempt | Not built. Under overload every request times out and is sent again, which doubles the load |
| **No successful reply on a connection for ET/4** | Detects paused, unreachable and isolated hosts alike. A slow host that still completes something does not trigger it |

Requests on a stalled host are sent again rather than abandoned, and only to a healthy replica, so an outage of all hosts
duplicates nothing. A host returns to service through a read barrier, which also keeps requests off a restarted host that
has not caught up.

One run each at 60,000/s, with one host signalled after 2 s, on the busy machine (14 ms p99 without a fault):

| Signal | Failed requests | Attempts without a reply | Slowest request |
|---|---|---|---|
| SIGKILL | 0 | 306 | 28 ms |
| SIGTERM | 0 | 0 | 26 ms |
| SIGSTOP | 0 | still pending at the end | 1.10 s, with ET 1 s |

## A wrong suspicion

An 8 MiB entry never committed in a test with ET 300 ms, which looked like a library bug. It was the race detector: 73% of
the profile was its range accesses. Without it the entry commits in 54 to 200 ms.
