# Routes around a dead link

[connections.md](connections.md) has since limited relays to group peers, one at a time.

When two hosts cannot reach each other, calls on one cannot reach leaders on the other. The transport can tunnel such a
connection through a third host (`Config.EnableRelays`). A hello with lane 255, and the target's id after the greeting,
requests the tunnel. After the relay's reply, the two ends run their own TLS and handshake over it.

- A relay dials the target by the route of its own connection. The hello lists the hosts passed so far, which rules out loops.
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

## Stars and chains

At first a relay needed a direct connection to the target, so in a chain of five the ends never met. A star stalled for one ET.
Generated seeds 2001 to 2100 on idle 8-core VMs, two runs at a time, before and after the changes below, which were not measured
apart:

| Shape | Before | After |
|---|---|---|
| Star with clients: longest gap, ms | 2143, 1177, 508, 568, 288 | 367, 211, 262, 364, 286 |
| Chain with embedded load: p99 of seven runs, ms | 3572 to 4063 | 56 to 313 |

- The search chose its relays once, while the centre was still suspected. It now adds a relay as soon as that answers, and a
  relay holds a request until its own suspicion of the target ends. Polling was rejected on paper: it would cost over a hundred
  TLS handshakes a second during a failover.
- A dial that began during the cut sat in TCP's backoff. Probes to a suspected peer now follow each other after an eighth of
  the silence.
- Having found a route, the dialer waited for the old connection for as long as the whole search had taken. It now waits as
  long as the handshake took. This is probably why restarting the search alone had helped only partly (gaps of 2097, 987, 750,
  3178 and 376 ms against 2590, 2165, 2387, 2891 and 415 ms).

Later the search asked one relay at a time, and the ends of a chain took over 7 ET to meet in 4 of 600 runs of the integration test. The
timeout of a dial interrupted the attempt through the only working relay, which lost its turn, and a suspicion delayed each further lane by
one ET. With both corrected, 0 of 725 runs failed. Most take 2 to 5 ET, since each hop waits for the backoff of the one before.

Moving the leaders to the middle of a chain was not built: it serves chains of up to five hosts only.

A change of route loses the proposals that were forwarded into the old connection, and their calls used to end `Unknown`. A follower
therefore holds its proposals while it suspects the leader. Those of the first 60 ms are still lost. The leader refuses
attempts that arrive out of order, so the commit of a later one in the same group proves the loss, and the call ends as
`NotLeader`. Proposing it again inside the library was rejected, because that would reorder `ProposeAsync` within one term.
