# How the fleet tool injects faults

## Problem

Faults must hit real processes, sockets and files, without privileges, on up to 1,000 machines that take no commands from
each other. They must cost nothing in a calm run, which measures speed. The options below were compared by reasoning;
only the chosen ones were built.

## Network

- Firewall rules or `tc` need privileges and Linux, and outlive a killed run.
- A proxy process adds two wake-ups to every message, also while no fault is active.
- **Chosen: a wrapper on the dialing end,** which knows both hosts and so can apply both directions. A listener wrapper
  would have to parse the handshake, under TLS too, to learn its peer.

The schedule is known in advance, so a write computes its delivery time at once: it tries the link at its send time and
then at each retransmission time. Cuts and random loss are the same mechanism, and a stream never has a gap. A close is
queued like data; otherwise a cut would not be silent. The backoff is capped at 3.2 s rather than TCP's 120 s, so that the
goroutine of an abandoned connection ends before the final sample. A SIGKILL during a cut still resets the peers.

## Power loss

- SIGKILL alone keeps the page cache, so it tests no sync.
- Holding writes in memory until the sync would make a plain `kill` lose them too, and changes the I/O pattern.
- **Chosen: write through, and keep the overwritten bytes until the sync returns.** On a signal the host blocks all file
  changes, undoes the unsynced ones and kills itself. A sync in progress never returns and its writes are lost; waiting for
  it would leave almost nothing to lose. `power_loss_lost_bytes` shows that something was.

Torn sectors and reordered directory changes are left to the simulator's disk.

## Rollback

A block-level restore must keep inode numbers and birth times, or the library notices it locally and the path through the
peers is never tested. Hard links keep the original inodes allocated, and the restore overwrites them. The host is stopped
while the copy is made, which took about 300 ms at 60,000 proposals a second on a busy machine; that pause shows in the
latency.

## Cleanup

A killed parent runs no deferred calls. A cleanup process process holds the read end of a pipe whose write end the parent and all
children inherit, and deletes the directories at end of file. Paused children cannot notice a closed pipe, so on Linux
they also have a parent-death signal.

## What the first runs corrected

- A restarted host took its embedded load at once, so p99 in that second (238 ms) measured its catching up. It now waits
  for `WaitReady`, as a service behind a readiness probe does.
- A spare host's sample before the load has no replicas, and made its new goroutines look like a leak. It has none now.
- Five runs at once under the race detector, with two more tests, saturated two cores and made calls take up to 2.1 ET:
  the library's deadline leaves 0.15 ET for scheduling. Running one fleet a core hid that, and was a weaker test. They
  run five at once again, and allow for measured stalls: see `fleet-starvation.md`.
