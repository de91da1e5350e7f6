# What the remote server costs in the cell

## Problem

On [separate machines](cell-on-machines.md), package `remote` took 40% of the hosts' CPU time, and 40,000 workers opened 289,000 connections.
A model counted the server's work with temporary counters, on 14 cores of a busy 32-core VM. Counts repeat within a few percent, and CPU times
only within 10%. Where a small gain mattered, one run therefore switched between the variants every second.

| Scenario | Hosts | Workers | Requests a second |
|---|--:|--:|--:|
| Calm: `scenarios/cell/calm.json` without its churn | 9 | 10,000 | 24,000 |
| Idle: the same without objects | 9 | 10,000 | 230 |
| Heavy: 600 groups of three | 3 | 6,000 | 63,000, of which 12,000 come from the workers' own connections |

## The count

All hosts together, in a second. The two calm columns also differ in other packages.

| | Calm: before | After | Heavy: before | After | The least, in heavy |
|---|--:|--:|--:|--:|---|
| Passes of a reader | 14,800 | 16,700 | 20,000 | 19,900 | The clients' writes |
| Writes of replies | 16,700 | 15,800 | 36,400 | 24,800 | One for each pass of a reader |
| Writes of heartbeats, cursors and events | 16,600 | 15,200 | 10,200 | 8,700 | 5,200 heartbeats at their interval, and the events |
| Tasks of the worker pool | 64,000 | 50,000 | 110,000 | 60,000 | One for each of the above |
| Read barriers of watched replicas | 17,000 | 7,400 | 4,200 | 650 | 0 |
| Visits of a watch | 86,000 | 48,000 | 31,000 | 23,000 | |

Bare acknowledgements were not counted. Each write to a worker causes one, because the worker has nothing to send for a long time.

Three alternating runs, with the same library apart from `remote` and the client's pacer:

| | Before | After |
|---|---|---|
| Idle: the hosts' cores | 1.12, 1.18, 1.17 | 0.94, 1.02, 0.94 |
| Idle: the hosts' descriptors | 12,500, 12,400, 13,600 | 10,400 in each |
| Heavy: the hosts' cores | 4.10, 3.78, 3.92 | 3.77, 3.85, 3.78 |
| Heavy: p50 of writes, ms | 8.5, 9.1, 8.9 | 8.0, 8.9, 8.6 |
| Heavy: p99 | 16.9, 20.1, 17.5 | 16.3, 18.2, 17.3 |
| Heavy: the hosts' allocations, MB a second | 327, 333, 322 | 295, 294, 297 |

**So a third fewer writes and half the tasks gain no CPU time that this machine can resolve.** On its loopback a write costs about 10 µs, and large values make
copying the larger part. A packet cost about 40 µs on the separate machines.

## Each change

One run each, unless stated.

| Change | Its own gain |
|---|---|
| Calls come from a pool, and wait in linked lists | Heavy: 1.5 fewer allocations for each request |
| One task runs a connection's queries and then writes | Heavy: 36,900 to 25,800 writes, and 111,000 to 65,000 tasks |
| [A worker's second connection closes](bugs/worker-keeps-two-connections.md), and a new watch moves to its leader | Idle: 15,800 to 10,400 descriptors, and 19,500 to 9,100 barriers. Not measured apart |
| Clients' calls stand in for barriers | Heavy: 650 barriers, where watches on leaders alone would make 1,500 |
| Cursors are reported every 2 ET, or with a single watch's heartbeat | Idle: 114,000 to 49,000 visits. **Cost:** the cursor of a busy connection's watch can be 2 ET old at a failover |
| The monitor visits a connection only when it is due | With 22,000 connections: 79 to 52 ms of CPU time a second, in three runs |
| The client holds a write only if that collects three calls, or calls take 12 ms | Calm: a median hold of 0.06 ms instead of 0.45. **Cost:** 18,800 writes of clients instead of 13,100 |
| A review of a stalled connection searches once for each group | 50,000 attempts hold the client's mutex for 3.4 ms instead of 10.9, in three runs. That happens every 50 ms |

## Dials

A run of five one-core hosts beyond their capacity logged the reason of each dial. 5,000 workers made 10,200 in 18 s: half after a stall, and
most others to follow a leader. In other such runs, second copies caused up to half. Each reason had a budget that allowed about one dial in 16 s.

The changes were then compared in virtual time, with 100 workers that send two requests a second to three mock hosts. Cells are dials for each worker in 80 s.

| | All hosts take 40 ms, with a long tail | 130 ms | Three leaders a second, for 60 s |
|---|--:|--:|--:|
| Before | 6.7 | 9.5 | 6.9 |
| A copy dials only if its call is slower than recent ones | 5.8 | 6.6 | 7.0 |
| And a slow reply counts for 32 replies, within 16 ET | 3.2 | 3.2 | 7.0 |
| And only a leader that has lasted is followed | 2.8 | 2.7 | 1.0 |
| And a latency above half of `WatchTimeout` counts for 8 replies, as before (kept) | 3.5 | 3.5 | 1.0 |

**Costs.** When a slow host hands over its groups, a worker stays a second longer: the mean of that case rose from 13.0 to 14.4 ms. After a reply of
over 125 ms, a worker's stall timeout stays raised for up to four times as long. With ten calls a second, a host that pauses 3 s after a query of 2 s is left
after 0.55 s instead of 0.3. Without the last row that took 1.4 s, and the client's watch moved after 1.36 s instead of 0.92.

**The real overload gains less.** In one pair of runs of 18 s, dials for copies fell from 3,451 to 315, but those after stalls rose from 3,267 to 5,076, in a run that was slower.
A worker has too few replies to see an overload coming, so its first request that takes ET/4 dials, as the failover requires.

## What gained too little

| Option | Result |
|---|---|
| The server spaces its replies by an eighth of a call's duration (a6da0f1b) | Heavy: 14% fewer writes and the same CPU time. With zones 12 ms apart: 27% fewer, and 1.7% less. It adds about 0.3 ms |
| [Raw socket calls](packets.md) below TLS, where `tls.NewListener` hides the socket | Calm: 16% fewer context switches, and 1.4% less CPU time. It needs a new public listener |
| The poller and the dispatcher run tasks themselves | Calm: the same CPU time and switches, even without a watchdog. **The guess was that hand-offs matter.** Go has usually woken a second thread already |
| Reads without a `Future` | 250 bytes less for each, but 7% fewer reads a second with 4,096 in flight |
| Pacing the events of controllers | Not built. The fleet tool's controllers share connections, so it could not show a gain |

## What stands in the way

- **Heartbeats.** Leaving a silent host within ET takes a packet and its acknowledgement for each connection and ET. At today's 1.67 a second, 200,000 idle
  workers need 330,000 writes a second. [Fewer](idle-connections.md) would save at most a third, and each false alarm costs two handshakes. Only a higher
  `WatchTimeout` removes them.
- **A client's first write to a group takes two commits,** because it registers a session. Tasks have a p50 of 19 ms where other writes have 9.6, and they are 3% of the writes
  of `calm.json`, so its p99 is at least twice its median. One entry for both would need a new operation of the session table, with a rule for retries after an eviction.
- **The delay of watches is mostly that of writes.** The fleet tool counts from a command's intended time. In heavy, an end arrived after 15 to 16 ms at p50, and 25 to 29 at p99.
- **The saturated load machine** had 40% steal and was 1 to 10% idle. Handshakes took 17% of its clients' time, and the reviews 9%. `BenchmarkRequests` reaches 500,000 to
  700,000 requests a second through one client.
