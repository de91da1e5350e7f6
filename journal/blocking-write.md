# The log's write kept a processor

## The problem

At 240,000/s through the blocking `Propose`, hosts on two-core VMs used about 1.2 cores, yet their senders waited 0.5-1.7 ms for a processor at each
wake-up. An execution trace at 200,000/s showed why. The log writer was in `pwrite` for 30-34% of the time, and of about 290 writes a second at most 36 returned
without their processor. Go takes a processor from a system call only once its monitor thread has seen the call twice. That thread backs off to 10 ms, and a
write takes 1 ms. So for a third of the time the host ran on one processor, while a core was idle.

## Options

| Option | Result |
|---|---|
| A higher `GOMAXPROCS` | A library must not set it. [Earlier runs](rounds.md) with 3 gained nothing at 60,000/s |
| Asynchronous I/O, with its completion in the network poller | Not tried. A busy process polls only when it has nothing to run, or every 10 ms |
| **`runtime.entersyscallblock` around the raw call** | Chosen. It hands the processor over at once. It is not public API, but the runtime exports it by name and promises to keep its signature |

Only Linux on amd64 and arm64 has it; other systems keep the ordinary call.

## Its own gain

Five two-core VMs, blocking `Propose` on any replica at 60,000/s, three alternating runs of 8 s, in ms. Both builds [reuse their requests](call-reuse.md),
and start callers on demand.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| Ordinary call | 13.4, 12.7, 12.2 | 31.7, 31.6, 28.5 | 48, 52, 44 |
| Processor released | 13.2, 12.0, 11.6 | 27.6, 25.2, 21.8 | 39, 34, 27 |

**Wrong guess:** that it would help most at 240,000/s, where we found it. There it gained nothing: p99 was 193 and 143, against 124 and 150 before both changes.
A saturated host has no idle core, and the writer then waited 1.6 ms for a processor after each write. At the highest rates on loopback that costs throughput,
so a large write kept its processor.

## Large writes release it too

A host now has up to three writes in flight, or a frame and its copy, so large ones could hold both processors of two. The limit of 64 KiB is gone. Cells are p50 / p99 in ms, from `bench/peers`
on a 32-core VM with hosts of two cores, alternately. In the runs with †, other tenants took CPU time from the VM. Both sides had [overlapping copies](overlapping-copies.md), which applied only to smaller writes.
On the emulated volumes, the emulation's own limit was changed alike, and it now has none for an earlier release either.

| Load | A large write keeps its processor | It releases it |
|---|---|---|
| Real disk, 450,000/s | 9.7 / 24, 11 / 33, 8.3 / 25, 8.6 / 22, † 15 / 34, † 73 / 489 | 7.1 / 19, 7.8 / 22, 8.5 / 30, 7.3 / 22, † 9.2 / 34, † 23 / 360 |
| Real disk, 3,000 groups at 600,000/s | 7.4 / 29, † 18 / 88, † 23 / 2,392 | 6.2 / 35, † 9.4 / 65, † 15 / 122 |
| Cloud, 240,000/s | 6.4 / 15, 6.3 / 14, † 10 / 55 | 5.6 / 9.8, 5.8 / 11, † 8.5 / 90 |
| Cloud, 450,000/s | 18 / 50, 17 / 75, † overloaded | 14 / 42, 12 / 37, † overloaded |
| Cloud, 550,000/s, six cores | 4.9 / 11, † 8.6 / 17, † 13 / 132 | 4.8 / 11, † 5.1 / 11, † 8.6 / 38 |
| NVMe, 450,000/s | 9.8 / 37, 8.6 / 46, † 12 / 90 | 9.3 / 45, 9.1 / 33, † 11 / 46 |
| NVMe, 3,000 groups at 600,000/s | 11 / 74, 9.5 / 65, † 27 / 1,032 | 8.1 / 43, 8.7 / 81, † 126 / 2,867 |
| Closed loop with 16 bytes, NVMe, million/s | 2.36, 2.21, † 2.12 | 2.39, 2.37, † 2.11 |
| The same on the real disk of a shared machine | 1.77, 1.78, 0.62, 1.90 | 2.06, 1.82, 1.91, 1.91 |

The median falls by a tenth to a quarter in most rows, and the earlier loss of throughput did not recur. The gain in p99 is clear only on the cloud volume. It costs 0.6 cores of 6.4 at these rates. Writes at 60,000/s are below the limit.

**Go versions.** The runtime keeps the signatures of the two functions, but not their rules, and an embedder chooses the toolchain. So the file
is built only up to Go 1.26, and a later version uses the ordinary call. Read `entersyscallblock` and `exitsyscall` before raising the build tag.
