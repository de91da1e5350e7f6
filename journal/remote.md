# A generic client: discovery and exactly-once retries

## Problem

A small control plane needed 270 generic lines around 154 of its own. The scheduler had solved forwarding and failover
([scheduler-client.md](scheduler-client.md)), but only for idempotent commands and a fixed list of hosts. Options without
numbers below were rejected by reasoning, and not built.

The scheduler's frames were documented, so they stay. That explains two oddities: a query that starts with the byte 1 or 2
is sent with that byte as its operation, and a value has a one-byte code.

## Discovery

| Option | Result |
|---|---|
| Every server caches `DescribeCluster` | Each host would fetch all groups, for a question about one |
| Every reply carries the members | Pays on each request, and a host without a replica has nothing to say |
| **Two lookups on demand: a group's voters, a host's address** | A replica with a leader answers the first without the catalog. A client with all addresses never asks the second |

The first version resolved an address when a request needed it. A test replaced both followers and then stopped the three
old hosts: the client knew the new ids, and had nobody left to ask. It now resolves a voter as soon as it learns of it, and
refreshes a group in use every 10 ET.

## Sessions

| Option | Result |
|---|---|
| One large window for every client | 15 clients with a window of 4,096 fill a group's table |
| A session for each request in flight | One registration for each unit of concurrency, and four slots each |
| **A window that starts at 4, and is replaced by a larger one when calls wait** | A sequential client takes 7 slots. At most three more registrations reach 256 |

The library reports an eviction as `Unknown`, because it cannot see earlier calls. The client can. If every attempt was refused,
it moves the request to a new session, so evicting an idle client fails nothing.

`TestCommandsApplyOnceUnderFaults` records about 8,500 requests under crashes, step-downs, lost replies and evictions.

| Planted defect | Runs that failed, of 5 |
|---|--:|
| Plain proposals in place of `ProposeOnce` | 5 |
| `NotLeader` for a request that is cancelled in flight | 5 |
| A new session after every eviction | 2; `TestRetryAfterAnEvictionIsUnknown` tests that case directly |

## Speed

`scenarios/lorimer.json` for 6 to 8 s, two cores a host, alternating runs, on a VM whose disk and other cores were busy (load
average 30 to 90). The noise exceeds every difference.

| Data on | Variant | p50, ms | p99, ms | Client's time in writes, s |
|---|---|---|---|---|
| Disk | The scheduler's own client | 8.6, 5.8, 6.3 | 41.7, 28.5, 24.6 | |
| | On package `remote` | 7.2, 7.9, 6.9 | 33.8, 40.5, 33.8 | |
| tmpfs, profiled | On package `remote`, which writes at once (kept) | 0.71, 0.82, 0.66 | 7.0, 14.0, 5.9 | 1.85, 1.73, 1.95 |
| | With 8 or more in flight, sleeps an eighth of the median latency after a write | 1.57, 0.72, 0.65 | 19.8, 7.9, 5.3 | 1.35, 1.96, 1.89 |
| | Writes once an eighth of those in flight are buffered, or after 0.5 ms | 0.77, 0.70, 0.57 | 9.6, 6.2, 5.5 | 1.59, 1.81, 2.16 |

The server's reader and writer take 9% of a host's CPU. The largest cost is the client's `write` calls, a third of its
process. The guess was that batching by the requests in flight would halve it. On tmpfs a connection has only about eight in
flight, so neither rule batched much, and the second lowered the rate with 4,096 in flight (`BenchmarkRequests`) from
725,000-749,000 to 655,000-688,000 a second. Neither has been measured with a disk's latency, where they would batch more.

## An idle client

When the replacement of a member began to take 3 s, a test's load ended before the last two of its three moves. The client
then knew only retired hosts, and failed in 100 of 100 runs. It now looks up one group of a host whose connection ends. Looking
up all of them was rejected on paper: one crash would cost thousands of lookups from every client.
