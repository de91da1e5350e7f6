# A status page for the whole cluster

## Problem

With three of five hosts killed, the page listed live and dead hosts alike as "unknown". It inferred liveness from Raft
traffic, and without a leader there is none between followers. It also knew only its own host's groups, and no rates.

## Where the data comes from

| Option | Result |
|---|---|
| `DescribeCluster` alone | Has no liveness or load, and without a majority only the local groups |
| Fetch each host's `api/status` over HTTP | Not built: every host would need client credentials and the others' HTTP addresses |
| Periodic reports to the catalog | Not built: a constant cost, and unavailable exactly when the majority is lost |
| Ask each host over the peer connections, on demand | Chosen. 0.15 to 0.38 s for five hosts and 30,000 groups; no cost while nobody looks |

A host acknowledges on the control lane before it builds its report, so that a report that waits behind snapshots does not make
it look dead. Every replica is reported, not only the leaders, because the groups that matter have no leader.

Two faults of the first version were found after it had run on real processes. The catalog's problem said "Groups keep serving"
and suggested `catalog rebuild`, directly below "The majority is lost". And with three replicas, the groups that live only on the
dead hosts would have been absent: 6,000 of 30,000. A leaderless replica of the catalog now adds its records to its host's report.

## Refresh

`<meta http-equiv="refresh">` stopped after "next", whose URL has a fragment. It also wiped the forms, and cannot say that the host
has died. One script, allowed by its hash, now replaces the live elements, and marks the page if a request fails.

## Elections in the log

One record for each election would overflow the logger's queue of 256, and displace other messages. The loop merges them by
reason: after three of five hosts were killed under 30,000 groups, a survivor logged five lines for 12,236 changes. The reason is
derived from the replica's state when its leader changes, so the protocol stores nothing for it.

A test found handovers logged as failures in a few runs of a hundred. The first guess was a third replica that sees the group
missing from the old leader's heartbeats. The cause was a contact time of zero, which looked like an expired timeout.

## Slow proposals

A future had exactly 192 bytes, an allocator class. Two 32-bit offsets fit after the count of attempts shrank to 16 bits. The
caller's context is not stored: a blocking call reports from its own goroutine, and an asynchronous one when its quota is released.
`BenchmarkSlowProposalCallback`, twice each on a loaded machine: 1,087 and 1,162 ns for a proposal without a callback, 1,102 and
1,152 ns with one, and 1,415 and 1,451 ns if every proposal is reported; 3 allocations in all cases.
