# The cost of an idle connection

## Problem

On [separate machines](cell-on-machines.md), much of the `remote` server's CPU time did not depend on the rate of calls. A profile of three
one-core hosts with 6,000 watching workers and 4,800 calls a second showed where it goes:

| Part | Share of the hosts' CPU time |
|---|---|
| Writes of heartbeats and events | 20%; about 23 µs each, of which 85% is the system call |
| Within all writes: setting and clearing the deadline | 2.5% |
| The monitor's pass over the connections | 2% |
| Reading requests; writing replies | 8%; 4.5% |

The monitor also queued all heartbeats of a tenth of a second at once, ahead of the requests.

## Options

A client must leave a paused host within `WatchTimeout`, so the host must write at least once in that time, less a margin for its own delays.

| Option | Result |
|---|---|
| A heartbeat after 55% of the timeout instead of a third (kept) | 1.67 writes a second instead of 2.5. The margin falls from 0.57 to 0.35 of the timeout |
| The client asks after a silence | Not built: a read and a write for each, instead of a write |
| TCP keepalives | Not built: the same packets, and they do not show a paused process |
| The host lengthens the timeout with its number of connections | Not built: it would break the bound on a failover. A large fleet can raise `WatchTimeout` itself |

A shorter margin has a price. A stall of 0.5 s now makes about a fifth of a host's idle clients dial another host, and a handshake costs as much as
40 heartbeats. By that estimate the change gains unless such stalls come every ten seconds.

The checks of more than 256 connections are now spread over their interval, and writes share a deadline for 2 s.
