# Routes around a dead link

When two hosts cannot reach each other, calls on one cannot reach leaders on the other. The transport can tunnel such a
connection through a third host (`Config.EnableRelays`). A hello with lane 255, and the target's id after the greeting,
requests the tunnel. After the relay's reply, the two ends run their own TLS and handshake over it.

- A relay dials only a host to which it has a direct connection, so it never uses a further relay.
- A completed handshake does not prove that the old connection is dead: a paused peer completes one when it resumes. So
  the acceptor sends a keepalive on the old connection, and the dialer switches only if none arrives.
- After a refused dial, relays get 40 ms, once. That bounds the delay in reporting a killed process.
- Three direct handshakes in a row, one timeout apart, end a tunnel. It is drained first.

The first version took any keepalive as proof. That was wrong for a cut of only the dialer's direction, where keepalives
still arrive. Now one counts only if it confirms what had been written, or says that the acceptor is reading.

`CheckSafeToStop` uses the relay's own list of tunnels, and refuses if one joins two voters. That needs no new message,
but also refuses where the majority does not depend on the tunnel. No alternative design has been built.

One run on a busy machine, with the silence timeout as the only trigger: five hosts, 300 groups, 60,000 in-process
proposals a second, and one link cut for 10 s. All 839,314 writes committed, with no leader change, a p99 of 16.5 ms and a
longest gap of 205 ms. p99.9 was 1.5 s, and 4,193 calls ended `Unknown` and were retried. `SetSuspected` is meant to
shorten that tail, and has not been measured under load.

With relays, the audit reported calls that succeeded without a quorum (seed 969240227). Its hosts without groups are on
neither side of a partition, so they could relay across it. They now set `DisableRelays`; the checks are unchanged.
