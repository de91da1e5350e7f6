# One dialer for peers and clients

A lookup was part of a dial, which times out after 3 s. With a name server that answers after 4 s, a new client never connected.
Only peers hedged a silent name server. A longer timeout would have slowed every failover, so a lookup now outlives its dial, and
its answer serves while the next one is slow or fails.

| Case, single runs | Before | After | By |
|---|---|---|---|
| All hosts get new IP addresses: a client's p99 | 2.8 s | 0.4 s | Repeating the lookup while a connect is silent |
| Two hosts move in turn, with DNS 15 s stale: until the second is ready | 16 s | 1.8 s | Tunnels to the addresses of connected peers |

That first figure depended on timing: if the new address still refused, the dial waited 3 s for the old one (p99 2.7 s). A dial now fails
once all addresses of the latest answer have.

A peer's source address is used only after a handshake at it: behind a sidecar proxy it is a local address. It is no candidate for
direct dials, because a silent candidate would keep a dead peer from being reported.
