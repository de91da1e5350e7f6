# Transport

[connections.md](connections.md) has since made each connection carry both directions, with one dial loop for each peer.

## Problem

Three requirements conflict. A killed peer must be noticed in about a millisecond. A silently cut connection must be
replaced within one election timeout (ET), because TCP's retransmission backoff otherwise outlasts the cut (F20). Yet a
slow link, a blocked receiver or a paused process looks silent too, and reconnecting then loses the frame in transit,
possibly every time.

All numbers are from two pinned cores of a shared AMD EPYC machine with a load average of 4 to 7, on loopback, with both
hosts in one process. Ranges cover three runs of `go test -run xxx -bench . ./internal/transport`.

## Silence detection

Chosen: the acceptor reports how many socket bytes it has read, once in each tick (ET/5) in which that number grew or
`Deliver` was running. The dialer closes a connection that has had unconfirmed bytes and no report for five ticks.

- Bytes are counted below TLS, since one 16 KiB record can take longer than ET on a slow link.
- One watchdog goroutine ticks all connections, so an idle connection costs no wakeup and a frame no timer.
- Time is counted in ticks, so a pause of the process is one tick. Thirty SIGSTOPs of 0.5 s at ET = 50 ms caused no
  reconnect.
- The acceptor's ET is in its handshake reply, since hosts' settings differ during a rolling change.

Rejected without being built: `TCP_USER_TIMEOUT` (not portable, absent from wrapped connections, and it fires on a zero
window); write deadlines (cannot tell a slow link from a dead one); keeping the old connection until its replacement is
ready (two live connections for each lane, for a rare case).

Cost: a 128-byte heartbeat at ET/10 takes 34 to 51 µs of CPU for sender and receiver together, and 32 to 35 µs with the
keepalives removed.

Wrong guess: that doubling the silence timeout after each false alarm would adapt quickly enough. With ET = 50 ms on an
8 Mbit/s link with a 200 ms queue (`tc tbf`), a 4 MiB frame needed 5 attempts and 25 dials. Raising it straight to
400 ms, above one TCP retransmission, needed 2 attempts and 14 dials. At ET = 1 s it needs one attempt and no reconnect.
The timeout is raised only if the first redial succeeds, is capped at max(3 ET, 2 s), and drops back after 30 s.

## Dialing

No single dial timeout works: a short one fails TLS handshakes on a busy machine, and a long one leaves the SYN in
backoff when the network heals. So one attempt has max(2 ET, 3 s), and from ET/2 on, probes with a connect timeout of ET
run beside it. After a 60 s cut between two network namespaces (a wrong neighbour entry, TLS, ten pairs each), a new
frame arrived 10 to 456 ms after the heal at ET = 1 s, and 7 to 29 ms after it at ET = 50 ms. The worst case is about ET.

A connection from the peer used to restart a probe at any stage, so busy hosts that reconnected together kept ending each
other's TLS handshakes, and the fleet test "one way with TLS" sometimes missed P4. Now it restarts only a probe that has
not connected. In nine alternating runs each of the fleet tests, under the race detector on two cores, the median count
of abandoned handshakes fell from 28 to 16, and the median recovery from 2.2 to 1.6 s. The worst was 3.5 s in both.

Parallel attempts can both complete, so a connection replaces its predecessor only with its first frame. The acceptor
then waits for the predecessor's last `Deliver`, which keeps frames ordered across reconnects.

A lost connection is redialed once even with nothing to send, which is what detects a killed peer. From SIGKILL to
`PeerDown`, the process's teardown included: median 1.2 to 1.4 ms, p99 2.4 to 3.0 ms, worst 5.3 ms, in 441 kills.
Later redials happen only on demand. A refusing acceptor waits for the dialer to close, because a reset that overtook
the refusal would read as a dead host.

## Several addresses

The caller owns the address book, and gives each peer a list of candidates. The next one starts when one fails, or after
min(ET/2, 250 ms), and the first complete handshake wins. Dialing them in turn was rejected, since a silent address would
cost its whole 3 s timeout at each reconnect. A candidate that has failed is retried while another is still silent, or
that timeout would hide a restarted peer. A working connection is not moved back to a preferred address.

`PeerDown` starts elections, so every candidate must refuse. Another host at an old address is no evidence by itself,
but it must not disable the detection at the current address either.

`Disconnect` also covers connections in a handshake. Otherwise a greeting that passed just before the caller changed
its mind would keep its connection.

## Closing

`Close` waited for every goroutine, so a listener that read a byte inside `Accept` blocked it forever. So did a `Dial`,
`Read`, `Write` or `Close` that did not return. Go cannot interrupt such a call. `Close` now makes none itself, waits
500 ms beyond the flush, and logs that it has abandoned one.

A running transport does not abandon a `Dial` that ignores its context in order to start the next probe. With a plain
`net.Dial`, which can take two minutes, that would hold thousands of sockets at ET = 50 ms.

## Name servers

With a silent first name server, a restarted host took 10 s to commit. The resolver waits 5 s for each server, which is
longer than a dial may take, and the dial's timeout replaced the DNS error in the log.

Chosen: after 200 ms without an answer, the default `Dial` starts one resolver for each name server, and the first to
answer connects. With two mock name servers on loopback, the first of them silent, a dial takes 0.2 s. Only the system's
resolver can fail a lookup, because it may have sources other than DNS. A custom `Dial` resolves names itself.

Rejected without being built: a cache (empty after a restart); letting the lookup outlive the dial (still 5 s, for each
search domain); a shorter query timeout (fails on a slow name server that works).

## Hot path

| Benchmark | Plaintext | TLS |
|---|---|---|
| Stream of 128 B frames | 190 to 218 ns a frame | 166 to 209 ns a frame |
| Stream of 4 KiB frames | 2.1 to 2.4 GB/s | 0.92 to 0.98 GB/s |
| Stream of 1 MiB frames | 1.7 to 2.2 GB/s | 0.86 to 1.4 GB/s |
| Round trip of 128 B | 30 µs | 33 to 36 µs |

Plaintext allocates nothing. With TLS there is about one small allocation for each read system call.

`crypto/tls` makes one write for each 16 KiB record, so the socket joins up to 256 KiB of records. Run alternately on
4 KiB frames, joined writes gave 1.23, 1.71 and 0.75 GB/s, and separate writes 0.97, 0.98 and 0.96 GB/s. The gain is
within this machine's noise; joining stays because it bounds the system calls.

Not tried: writing from `Send` when the socket is idle. It would save one goroutine hand-off, but puts I/O on the event
loop.

A frame's header has its own checksum. Otherwise a corrupt length would stall the lane until that many bytes arrived.

## Reloading the CA bundle

`tls.Config` has no hook for a client's roots. The usual workaround, `InsecureSkipVerify` with verification in
`VerifyConnection`, was rejected: a user who sets that hook would turn verification off, and the hook does not learn
which IP address an HTTPS client dialed. `LoadTLSConfig` instead returns an ordinary verifying configuration, and
registers its pool under a weak pointer, through which the transport gets the current bundle.
