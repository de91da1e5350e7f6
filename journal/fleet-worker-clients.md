# A load generator with a TLS client for each worker

## Problem

With tens of thousands of workers that each have a client with mutual TLS, the generator fell half a minute behind its schedule.
Every latency then measured the generator.

All runs below were on a 32-core AMD EPYC VM that other jobs kept saturated, so the processes got about half of the cores that
they were pinned to. *Load* is the machine's load average over one minute, before and after a run.

## Profile

Nine hosts with two cores each, 14 cores for clients, 3,000 groups, zipf 0.99, three reads for each write, and one host killed.

| Workers and how they connect | Writes/s | Load | Greatest lateness | Never committed |
|---|---|---|---|---|
| 30,000, gradually in 15 s of light load | 20,000 | 33, 37 | 0.6 s | 0 |
| The same | 40,000 | 41, 42 | 1.1 s | 0 |
| 40,000, all at time 0 | 20,000 | 44, 39 | **28.2 s** | 5% |

The clients of the last run used 187 s of CPU time: 60% in TLS handshakes, 12% in dials and 11% in the timers of `remote`.
The generator, with its recording and `Send`, used 1%. So the work is that of `remote`, but the tool made it overload itself:

- A real worker has a processor of its own. Here 4,000 shared one run queue with the generator. Every handshake waited for all
  the others, so every client dialled further hosts.
- Ten processes with `GOMAXPROCS=1` could use only 10 of the 14 cores.
- Groups were dealt to the processes by index, whatever their share of the load.
- There was no way to begin the measurement with all workers connected.

## Options

Six hosts and the clients on four cores, 300 groups, 10,000 workers, 4,000 writes and 12,000 reads a second for 12 s. Two hosts are
killed for 4 s. That overloads the cores on purpose. The last four variants alternated.

| Variant | Load | Greatest lateness, s | p50 of a write, s | Connections | Never committed, of 48,063 |
|---|---|---|---|---|---|
| All connect at time 0 | 64 to 77 | 46.6 | 39.6 | 62,094 | 6,384 |
| `connect_before_load` | 45 to 77 | 16.6, 13.3 | 11.7, 7.8 | 36,044, 35,736 | 100, 157 |
| ... and `GOMAXPROCS=4` in each process | 42 to 70 | 10.7, 5.1 | 4.6, 2.3 | 39,467, 32,913 | 982, 144 |
| **... and dials wait for the run queue** | 34 to 70 | **0.24, 0.30** | 0.067, 0.063 | 26,336, 25,953 | 707, 417 |
| ... and both | 30 to 60 | 4.5, 2.0 | 4.6, 0.6 | 35,533, 28,481 | 5,342, 1 |

A dial now takes a semaphore, calls `runtime.Gosched`, and releases it. An idle process admits it at once, and a busy one admits one
dial for each pass through its run queue. Connected workers and the generator keep running. The workers that need a connection
pay for that: more of their writes time out.

The wrong guess was that more processors for each process would absorb the bursts. They undo most of the gain, probably because
the backlog moves into the kernel's run queue, where `Gosched` does not wait for it. The tool instead starts a process for each
core, and divides the groups by their load. These two changes were not measured by themselves.

With all of it, the run with 40,000 workers was 3.8 s late at most (load 30, 56). **That is not on schedule yet,** and 19% of its
writes never committed. It has not been run on an idle machine.

## The share of `remote`

None of this has been changed.

- **Slow replies cause dials, and dials cause slow replies.** In that run, 40,000 workers began 470,451 dials and opened 163,257
  connections, setup included, although only one host of nine was lost. In a run without any lost host
  ([cell-baseline.md](cell-baseline.md)), 20,000 workers and the clients of objects opened 237,719 connections, the hosts spent 32% of
  their CPU time in handshakes, and the cluster did not recover while the load lasted.
- **A waiting client is not idle.** `runTimers` took 28% of the clients' CPU time with 40,000 workers, more than the handshakes' 25%.
  In a similar run, two thirds of it was `runChecks`, which runs up to 20 times a second for each client, and 15% was retries.
- **The handshakes are full ones,** with an ML-KEM key and certificate verification. The fleet's TLS configuration has no
  session cache, and resumption was not tried. `makeClientHello` alone was 21% of the first profile, and is paid even if the
  dial is then cancelled.
