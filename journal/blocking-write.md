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
so a large write keeps its processor.

**Go versions.** The runtime keeps the signatures of the two functions, but not their rules, and an embedder chooses the toolchain. So the file
is built only up to Go 1.26, and a later version uses the ordinary call. Read `entersyscallblock` and `exitsyscall` before raising the build tag.
