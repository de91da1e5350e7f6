# A client for each of 20,000 workers

## Problem

Every benchmark shared one client among thousands of workers. With a client for each, 7fc4405 stopped: each client opened
seven connections, those took every file descriptor, the log could not open a file, and all hosts gave up their leaderships.
Retries then sent 16-21 proposals for each renewal. Below the limit, a connection cost a host 16 KiB and two goroutines: 520 MiB
and a p99 of 83 ms at 10,000 clients. Options without numbers below were rejected by reasoning, and not built.

The figures are from `scenarios/workers/` on a 32-core VM, with two pinned cores for each of five hosts, and from single runs.

## The descriptors

| Option | Result |
|---|---|
| A `MaxConnections` option | Not safe by default, and each listener knows only its own |
| A counter for the process | Global state. It misses the application's descriptors, and needs a wrapper that hides `*tls.Conn` |
| The host holds spare descriptors, and closes one before each open | Any accept can take the free one first |
| **Refuse a client whose descriptor's number is in the top eighth** | The kernel assigns the lowest free number, so that counts the whole process, with no state |

A refusal has to read the handshake, or the reset discards the reason. It therefore holds a descriptor, so a listener has few
refusals in progress, and the rest wait in the backlog. HTTP and probes have slightly higher limits than the workers: otherwise
a full host would lock out its operator, and be restarted by its supervisor.

## The server

A worker sends three requests a second, so nothing batches. A request needs one `read` and one `write`, which cost 6 and 18 µs
on this VM's loopback. That is 0.29 cores at a host's 12,000 requests a second; package `remote` took 0.5 in the first profile.

| Option | Result |
|---|---|
| One goroutine for each connection | 4,000 to 10,000 stacks, which every collection scans |
| One goroutine polls, reads and writes for all | The fewest hand-offs. But TLS cannot read or write without blocking, and a slow `Validate` would stop all clients |
| An epoll set, and `go` for each ready connection | Stack growth and goroutine exits were 8% of a host's CPU time. In a storm, 1,600 runnable goroutines were ahead of the event loop |
| The same with 64 idle goroutines | The fleet tool's check for growth failed, rightly |
| **An epoll set, a task queue, and one spare worker** | 400 goroutines on a host, with or without 4,000 clients |

The spare worker replaces a watchdog timer: if a task blocks, the Go scheduler runs the spare. Queries use the same queue, so a
slow one no longer delays its connection. Arming the socket again costs 3.6 µs for each request, and could be saved for plaintext.

Package `tls` reads ahead, and the poller does not see what it has buffered. A read after the deadline returns that without a
system call. TLS connections are admitted at 500 a second for each core, and those that the client has abandoned are skipped.

## The client

| Step | Connections of all hosts, at the peak of the start | Result |
|---|---|---|
| One seed, which becomes the host's connection; dials need a reason; surplus ones close | 20,000 afterwards | With TLS, 3,049 requests failed and two leases expired |
| Cancel parallel dials; wait 6 ET in a backlog; lookups answered by the reader; a 512-byte buffer | 49,000; with TLS 24,000 | None failed. A client that gave up after 3 ET had gone to the end of the backlog again |
| A task queue in the server; the stall timeout follows the latency | 36,000; with TLS 23,000 | The largest resident set fell from 197-214 to 125-136 MiB (three runs). The two were not measured apart |

Following the leader is optional, because any replica forwards. With three changes a second it would take 60,000 dials a second,
so such dials are paid for by replies. The old client also ran a 20 Hz timer for ever, which is 400,000 wake-ups a second for all.

**A wrong guess:** that a budget of one retry for each request, with the existing limit on duplicates, was enough. That limit was
four for each check and group, which is no limit for a client with one request. On a VM that got half of its CPU time, all hosts
were slower than ET/4, so every worker dialled, probed and sent twice. The cluster stayed at 60,000-76,000 connections and 2.5
attempts for each request until the load ended. The timeout now follows the latency, as TCP's does.

The starved VM was not available again, so that fix is shown only in virtual time: 200 requests to slow hosts took 733 attempts and
168 dials at 7fc4405, and now take at most 250 and 3. With three changes of leader a second in every group, p99 was 12 ms.

## 200,000 workers

The first runs, with 20 two-core hosts and ten four-core machines for the clients, failed: the generator ran up to 34 s late, and every host
refused clients at 17,500 descriptors, although it had 10,000 workers ([late-load.md](late-load.md)).

**The descriptors were the client's fault.** A new worker connects to a seed, which in three cases of four has no replica of its group; then to a
replica; and then to the leader. It kept each earlier connection for an election timeout at least, so workers that started together had two each.
It also always dialled the voter with the lowest id, whose address arrived first. Now a connection that can serve no request closes
after its lookups, the previous one closes when the leader's is established, and the first replica is random. On 20 loopback hosts, 20,000
workers then peak at 1.06 connections each. The three changes were not measured apart. When all 20,000 connect in the same instant under
the full load, the peak is still 1.75 each, probably because handshakes then outlast ET/4 and clients dial a second host.

**The lateness was the scenario's.** With those changes, one two-core machine still ran 31 s late when its 20,000 workers connected at once.
It was saturated at about 1,500 dials a second. The tunnel took a fifth of it, and much of the rest was the first touch of memory for stacks and
descriptors, which is slow on these VMs. Real workers have a machine each. With `connect_gradually` a worker connects at its first arrival,
and the same machine passed with 10,000 workers in 40 s. A simultaneous start of 200,000 workers remains unmeasured.

On the 30 machines, the first such run committed every write, but 220 attempts had no reply, and P1 was unverified. The rate rose to 20,000 a
second just as the workers sent their second requests, at which they move to their leaders, and the generator ran 1.5 s late. The scenario's slow phase now
covers that move too. Both runs of it passed, at e7a5553 and 1fe5cd6: p99 was 30 and 24 ms at 20,000 requests a second, the hosts had at most
203,000 descriptors in all, and the largest resident sets were 99 and 101 MiB.

A worker's first request can take 230 ms, and about a second just after the start, if its seed has to ask the catalog. The likely cause is
that hosts combine their requests to it.

## 150 MiB with TLS is missed

A host with 4,000 TLS connections has 67 MiB of live heap, and its largest resident set was 203 MiB. About 40 MiB belong to the connections:

| For each connection | KiB |
|---|--:|
| The buffers for records and handshake messages, which `crypto/tls` never shrinks | 3.2 |
| The client's certificate, parsed and raw | 3.1 |
| The ciphers of both directions | 2.0 |
| `tls.Conn`, the socket and the server's own state | 1.7 |

The collector doubles that, and the plaintext scenario has 72-79 MiB, so 150 is out of reach even without the backlog of the start. Only
a record layer of our own, or clearing private fields of `tls.Conn`, would free it, and we rejected both. A memory limit of 120 MiB made it
worse, in one run on a busy machine: the hosts fell behind, 40% of the requests failed, and the resident set was still 199 MiB.

## The peer port

Connections that never finished a peer's handshake could still take the reserve: 128 of them stopped the log of a full host with 256 descriptors.

| Option | Result |
|---|---|
| Refuse by the descriptor's number, as for clients | Other programs would take the numbers that peers need |
| Close the connections beyond a count | A peer among them would report the host as down, and start elections |
| **Stop accepting at a count, and then close those that have been silent for ET/4** | Peers wait in the backlog. The count is a quarter of the reserve, and at most 1,024 |

A program that keeps sending incomplete handshakes can still delay a peer's dial, but it cannot take a descriptor from the log.

## Naming a worker

The name in `termraft://worker/CLUSTER/NAME` was documented as a label, and any caller as free to act for any worker. Binding it
would have broken a shared certificate during a rolling upgrade. So new certificates carry a further URI, which old hosts ignore.
