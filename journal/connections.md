# Connections that do not grow with the cluster

## Problem

At 7fc4405, 1,000 hosts never formed a cluster. Every host dialed the catalog's members, which dialed back. A slow answer
started probes and three relays for each lane, which kept the members slow. Connections stayed for two minutes, so a kill in a
cluster of 16 hosts failed the leak check. A dead peer was dialed ten times a second on each lane, and one slow connection
caused 260 dials a second. Every accept scanned all receivers, and every search for a relay all senders.

The common cause: the transport did not know which hosts matter, and each lane and direction had its own dials.

## Decision

- The loop tells the transport which hosts share a group, with the members of one such group. Only those get permanent
  connections, probes and relays. The list costs one comparison for each link in a replica's tick.
- One connection for both directions, so an answer needs no dial back.
- One loop makes all dials to a peer, one lane at a time. The route belongs to the peer, not to the lane.
- One relay at a time. A relay refuses at once instead of holding the request.

This removed the route monitor of each connection, the checks between lanes, the broadcast of suspicions, the race of three
relays and the rule for a first dial. It added the Start and End signals.

## Options

| Option | Result |
|---|---|
| A budget for probes and relays (a prototype) | 1,000 hosts formed, but a catalog member kept up to 577 sockets |
| All lanes on one connection | Not built. A blocked `Deliver` or a lost packet would stop the heartbeats too |
| Only the lower id dials | Not built. A restarted host must be able to dial at once, and a firewall may allow one direction |
| Answers through an accepted tunnel | Not built. The acceptor does not know the first hop, which it needs in order to relay for others |
| Tunnels of one hop only | Not needed. A relay still follows its own route, which costs the list of hosts in the hello and no dial |
| After a silent data lane, replace only that lane | No difference within the noise (below). Replacing all is the simpler rule |

## Degraded networks

One idle 8-core VM, 60,000 proposals a second, alternating runs. Each cell has p99 in ms, then the longest gap in ms.

| Scenario | 7fc4405 | This design |
|---|---|---|
| `broken-link-embedded` | 13.5, 8.9; 157, 154 | 14.3, 10.1; 155, 155 |
| `bridge` | 9.0, 11.8; 107, 105 | 9.3, 11.7; 107, 107 |
| `short-pauses` | 12.9, 14.7; 136, 114 | 12.0, 15.3; 100, 121 |
| `lossy-and-flapping` | 27, 31; 190, 160 | 26, 23; 318, 217 |
| The same, with the injector corrected | | 22, 22, 23; 170, 222, 261 |
| The same, replacing only the data lane | | 24, 31, 27; 235, 218, 214 |
| `two-lossy-hosts` | 46, 37; 162, 156 | 27, 47; 290, 251 |
| The same, with the injector corrected | | 27, 30, 24; 228, 243, 182 |
| The same, replacing only the data lane | | 24, 25, 28; 189, 195, 160 |

The right column includes the other changes of those days. The injector delayed each read of a dialed socket only after the
previous one, which had not mattered while only keepalives came that way. It now reads ahead. The gap beside lossy hosts is
still about 50 ms longer than it was, and the cause is not isolated.

Eight chains and ten stars among the generated seeds 5001 to 5100 passed, in one run each on a busy machine. The median gap of the
chains was 418 ms, against 367 ms at 7fc4405, and that of the stars 315 ms, against 514 ms.

## Packets and the idle cost

Five hosts with 300 groups in one process, on loopback, before and after this change alone. One run on each of five VMs.

| | Before | After |
|---|--:|--:|
| Sockets of a host, without its listener | 16 | 8 |
| Goroutines of all hosts | 257 | 137 |
| Packets for one proposal of a sequential caller | 16.0-16.3 | 12.3-12.8 |
| Packets a second when idle, less the VM's own 708 | 307-320 | 199-202 |
| Cores when idle | 0.021-0.032 | 0.019-0.034 |

An idle pair must exchange heartbeats and responses every 0.3 election timeouts. That takes three writes if one host's response
shares a write with its heartbeats, and otherwise four: 100 to 133 a second for five hosts. In virtual time they make 117, of
which 2.4 are keepalives. The other packets are TCP's acknowledgements. The CPU time did not fall measurably.

## Wrong guesses

- **A backoff of one election timeout is harmless, because a restarted host dials by itself.** It dials only hosts that it
  knows. A recovered host waits half a timeout for others, and served a forked group in 2 of 20 runs of a test. The limit is a quarter.
- **The backoff starts when a dial fails.** After a dial that had timed out, the end of a cut went unnoticed for two timeouts.
  It counts from the start of the dial.
- **Five timeouts are soon enough to close a connection.** 49 of 1,000 hosts failed the leak check, which samples after three.
  Only the bulk lane, on which a catalog request waits, keeps five.
- **The dialer alone raises its silence timeout.** Either side now closes a silent connection, so Start carries the value.
- **A test that passes shows that the news arrives.** Hosts that had been cut off learned of a destroyed group only from frames that
  a dead connection delivered after the heal. With a cut of six minutes, 7fc4405 failed that test too. The catalog's poll covers it.
