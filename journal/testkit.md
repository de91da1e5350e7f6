# One set of test tools

The fleet, the audit, the peer benchmark and `termraft cluster` each had their own supervisor, fault injectors and
measuring tools. A search for repeated lines found none of them: they were separate designs for the same job, and they
differed in what they could catch. `internal/testkit` keeps the stricter rule of each.

| Unsynced at a power loss | Fleet's disk | Audit's disk | `diskfault.Disk` |
|---|---|---|---|
| A write | Lost whole | Lost by sector | Lost by sector |
| A truncation | Undone | Durable | Undone |
| A removal, or a rename over a file | Durable | Undone | Undone |
| A write through another descriptor than the synced one | Durable | Lost | Lost |
| A write before a failed sync | Durable after the next sync | Lost | Lost |
| A write during a sync | Lost | Durable if the sync was still delayed | Lost |

The audit's disk kept a hard link to every file until the process ended. A long fleet run would fill its volume that
way, so a link now goes when the file's removal is synced.

## What stayed separate

- `netfault` has two connection types. One delays segments by a computed time behind a 4 MiB buffer. The other follows
  cuts that change at any moment, drops or resets, and blocks the writer at once. One type would lose either the
  buffered stale messages or the blocked writer.
- `vfs.Memory` and `memnet` are deterministic and work in virtual time. Real files and sockets cannot replace them.
- The fleet and the peer benchmark share the open loop (`arrival.Schedule`), the distribution and the histogram. Each draws
  its own requests: one follows a scenario's phases, and the other must build against old revisions.
- The clients of the audit and of the integration tests are goroutines that pause between calls. They measure no latency,
  so they need no schedule, and the latter run in virtual time.

## Wrong guesses

Replacing the benchmark's HDR histogram looked mechanical, and its tests found two mistakes. The shared histogram grows
on demand, which allocated on the measured path, so the benchmark now allocates its buckets first. It is also a value,
not a pointer, so a loop over copies dropped the requests that never completed, and reported a finite p99.
