# Herds of TLS clients

## Problem

20,000 clients that connected at once to three one-core hosts made 65,000 to 85,000 connections. A handshake that waited for ET/4 made its
client dial another host, so a backlog multiplied its own work. Under sustained overload the same loop kept a cluster down: 10,000 watching
workers made 195,762 connections, and 67 of 21,536 renewals committed.

## Result

Three hosts with one core each, and the clients in four processes on six cores of an AMD EPYC VM. Three alternating runs.

| | Last commit, s | Connections | Requests that passed `RetryTimeout` | Host CPU, s |
|---|---|---|---|---|
| Before | 33.5, 19.9, 27.1 | 85,252; 64,674; 77,607 | 29,919; 11,060; 19,650 | 90, 51, 73 |
| After | 10.7, 11.4, 10.1 | 20,543; 20,614; 20,646 | 330; 1,586; 0 | 29, 30, 29 |
| After, when all hosts restart | 9.6, 10.0, 9.5 | 20,679; 20,742; 20,556 | 0 | 26, 27, 26 |

The pace of 800 handshakes a second bounds that at 8.3 s. A handshake took 0.85 ms of a host's core on a loaded machine.

## Changes

They were not measured apart, except as noted.

| Change | Why |
|---|---|
| The host accepts at once, queues handshakes itself, and sends a notice | A client cannot tell a long queue from a paused host, since the kernel accepts for both. A longer timeout would slow every failover |
| The notice is the TLS warning `unrecognized_name` | Package `tls` drops 16 warnings before the server's first message, so earlier clients work. A ChangeCipherSpec record is refused there, and a middlebox can turn TCP's urgent byte into data |
| A process begins 32 handshakes for each core at a time | **A wrong guess** was that notices were enough. With 10,000 clients on one core, connecting and reconnecting with only those did not finish in 150 s: the clients began more handshakes than they could finish within the hosts' 5 s. With the slots and the next row it took 21 s and 10,982 connections; before any change, 74 s |
| Dials beside an open connection back off until a reply is prompt | If all hosts are slow, each dial makes them slower. Against hosts that time out, a client dialled up to 50 times in two minutes without it, and 12 to 14 times with it |
| The timeouts of watches follow the latency | The same loop, for stale replicas and late heartbeats |
| Certificate files are compared, and parsed only after a change | That was 29% of a host's CPU time |
| Sessions are resumed | It saves the signatures when a client returns to a host. It cannot help a first connection or a restart, and its gain was not measured |

A limit on concurrent handshakes, instead of their rate, was not built: a handshake waits for its client, so slow clients would hold the
slots. The pace instead slows down when its own sleep ends late.

## What went wrong

- The backoff at first ended only with a completed call, and counted refused dials. After an outage, 187 of 300 runs of an existing test then
  exceeded their bound. Any prompt answer of the group now ends it.
- A request whose dial waited in a queue never returned to the host that it had left, although that had recovered.

## Limits

- A client whose only connection led to a host that was cut off could wait up to 8 ET for its next dial. That
  [expired live workers](bugs/clients-redial-failed-hosts.md), so the backoff now applies only beyond a majority of the voters.
- When 5,000 workers and six hosts shared three loaded cores, at four times the load that they could carry, the connections stayed at 2.5 for
  each worker, but requests waited 40 s: the clients' own processes had no CPU time for their dials.
