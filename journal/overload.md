# Admission under overload

The per-group window of [admission.md](admission.md) has replaced the congestion limit described here.

## The problem

With only the byte limit, 2,000,000 proposals a second offered gave 292,000 committed, 2.2 million `Unknown` and 1.2 GiB
on one host. 256 MiB admits seconds of work, so nearly everything admitted reached its deadline. Through the scheduler,
nothing committed for 17 s.

## Options

| Option | Result |
|---|---|
| A fixed count of calls in flight | Not built. The right count depends on the rate and on the election timeout, and it refuses a harmless burst |
| Refuse when the oldest call is old | Not built. A leaderless group would make the host refuse all others |
| Refuse when even the *fastest* commit of a tick is slow, and then admit rate x target | **Chosen** |

The fastest commit ignores both bursts and leaderless groups. The lowered limit goes through the same fair sharing as the
byte limit, so a hot group is refused first.

## What went wrong on the way

- **Refusals were expensive.** Each allocated a future, and a client that retries at once spent a core on them.
  `ProposeAsync` now returns one shared future for each group.
- **A target of a quarter of the election timeout** kept a queue so long that every entry missed the cache. It is now a
  twentieth, or twice the uncongested latency.
- **Starting to refuse at that target** hit a closed-loop caller with 65,536 calls in flight and 90 ms of latency, who was in
  no danger: 7.5 million refusals in 4 s. Refusal now starts at an eighth.
- **Leader jobs were refused like clients,** and only 1,197 of 1,901 dead workers expired. Fenced proposals get twice the limit.
- **The deadline's margin was too small on a saturated machine,** where calls took up to 2.2 s. A congested or saturated
  host now ends calls after 1.4 election timeouts instead of 1.7.

With 3,200,000 a second offered, three runs committed 1.35, 1.72 and 1.64 million a second with no `Unknown`.

A caller that retries refusals without backoff can still keep its own host overloaded: `bench/peers` retries its whole
backlog every 2 ms, and near the limit that sometimes turns a brief stall into lasting overload.
