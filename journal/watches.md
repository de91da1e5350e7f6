# Watches

## Problem

A worker could learn its tasks only by polling. `ReadEntries` yields commands, so a worker also got the tasks that `Apply` had rejected. A
stream built outside the library took 261 generic lines and another port. [model-watches.md](model-watches.md) has the rules for cursors.

## Decisions

Most were made by reasoning, and not by building the alternative. Figures are given where there are any.

| Question | Options | Choice |
|---|---|---|
| How `Apply` emits | A method of `Entry`; a sink that the state machine stores | `Entry`. It works unchanged in `ApplyBatch` and `pebblestore`. `Entry` grows by a pointer, and its literals need field names |
| A state that fits its cursor | The program returns an index with the state; an item in the apply queue; a lock around `Apply` | The lock, only in watchable groups. An index from the program is one more thing to get wrong. It is a channel, because a mutex is not fair for 1 ms and stops virtual time |
| Listing | One method that returns a lazy sequence | Two interfaces. A lazy sequence over a map compiles, and lists a later state. `ListState` copies and is safe; an iterator is an explicit choice |
| Where events wait | A queue for each watcher; one history for each replica | The history. A watcher holds the range of its pending sequence numbers, so a slow one holds no memory, and an idle one is not reset by evictions |
| Eviction | A fair share for each group; the host's oldest first | Oldest first. With 3,000 groups a share is 45 KiB, which the busiest group of a zipf load fills in milliseconds |
| The history's array | One growing queue; pages of 16 | Pages. Publishing and reading one event among 20,000 watchers took 1,557 ns and 416 B with the queue, and 1,340 ns and 195 B with pages (one run each, on a loaded machine). The queue also copied all events under the lock when it grew |
| An entry that enables events | The model has one | None. Events are not replicated state, and a replica serves only events of entries that this run has applied. A program that changes its events gates that itself |
| Is the replica current? | It has a leader; a read barrier | A barrier every 0.4 ET for each watched replica. A follower with heartbeats but no entries has a leader. **Cost:** a watched group makes 2.5 reads a second on each watched replica, even when it is idle |
| Opening a remote watch | Accept at once; after a barrier | After a barrier. The opening is then an ordinary call, with the client's routing, budgets and failover, and no client moves from one stale replica to the next |
| Who reopens a stream | A goroutine of the client; the caller's | The caller's, when it has taken all events. The cursor is then that of the last event taken, and a caller that stops reading causes no dials |
| After `ErrCompacted` | Reset; ask all replicas | Ask them after a restart or a snapshot. After an eviction reset at once, since all evict at about the same time |
| Forwarding over HTTP | A proxy; a redirect | A redirect. Behind a proxy, `CallerQuerier` would see the host as its caller |
| HTTP idempotency keys | Any text; a session and a sequence number | The session. Arbitrary keys need a new replicated table |

## Readers of the log

A waiting `ReadEntries` was a call in the loop, and each cancellation scanned all others. It now waits on a channel that the apply worker
closes. Fetching entries still needs the loop, but one lookup for each replica is there at a time, and readers at one position share it.

## What went wrong

- The first flags of the handshake's reply were in its status, which the manual documents as 1. A test of the documented frames caught it.
- With watches, the fleet's scenario of a cell collapsed: every stale or silent watch dialled another host. See [herds.md](herds.md).
- `termrafttest` replayed recorded entries that still pointed to a running replica's emitter. `EmitEvent` outside `Apply` panics for that reason.

## Costs that remain

- Heartbeats. An idle connection with a watch gets 2.5 writes a second. Watch output was 9% of a host's CPU time with 2,500 workers and 20
  controllers on six hosts, and 15 to 19% with 5,000 workers under overload. `WatchTimeout` trades that for a slower failover.
- Events are kept whether or not anyone watches, up to `MaxEventBytes`, for [10 minutes](bugs/events-never-expire.md).
- A client does not prefer a replica in its own zone.

## In the audit

Every replica of `test/audit` has a watch, and every remote client one. Three planted defects were each caught by the rule `events` in the first seed
with `-duration 12s`: resuming at an evicted cursor (17 violations), listing without the read barrier (62), and a client that keeps its first cursor (2).
The audit has no HTTP watch and no `StateIterator`.
