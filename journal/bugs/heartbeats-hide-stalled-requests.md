# A call never ends on a connection whose watch still gets heartbeats

- **Found by:** a model that tested the client. Release 0.5.0 has the bug too.
- **Symptom:** If a connection stalls only from the client to the host, and has a watch, its calls outlast `RetryTimeout` for as long as the
  stall lasts. With such a connection to each replica, no call ends, although a new connection would work. TCP stalls so after a burst of loss:
  `ss -tio` showed `backoff:6` and `rto:13056` on a socket that had received data 0.3 s earlier. A proxy can stall so without limit.
- **Cause:** Any input resets `silentCheckCount`, in `handleReplies` and in `creditTransfers`, so heartbeats and events keep the connection from
  being closed after 3 ET. They continue after the watch has moved, because its cancellation is stalled too. The connection stays its endpoint's, so
  that host is not dialled again. After `RetryTimeout`, nothing else ends a proposal, or a read that no later request has overtaken.
- **Fix:** A heartbeat or a report of a cursor shows that the host had no reply to write, so it no longer counts as input while attempts wait. The
  connection closes after 3 ET, as one without a watch does. A reply can wait behind events, so those still count, but a connection that has
  answered no attempt for `RetryTimeout` plus 3 ET is closed too.
- **A regression of that fix:** A running `Query` has no reply to write either, so [long queries](long-query-counts-as-silence.md) that succeeded
  beside a watch in 0.5.0 failed. Heartbeats therefore count like events while a read is pending.
- **Race in the first fix:** The reader flagged its input before it had decoded it, so a check in between counted a heartbeat. It now flags only a
  second read without a complete frame.
- **Limit:** With a steady stream of events or a pending read on each stalled connection, calls end as `Unknown` after 13 s instead of succeeding on
  a new one. A query beside a watch now fails after `RetryTimeout` plus 3 ET, if the connection has no other reply; in 0.5.0 it had no limit.
- **Tests:** `TestCallEndsAlthoughItsStalledConnectionHasAWatch`, `TestHeartbeatsKeepTheConnectionOfALongQueryUntilRetryTimeout`.

## Steps

Three host processes, and a `remote.Client` with the defaults, whose `Dial` leads through a TCP proxy. To *stall* a connection, the proxy
discards what the client sends on it, and forwards what the host sends.

| Steps | With the watches | Without |
|---|---|---|
| Make 100 proposals, watch an idle key, and wait 3 s. Stall the connection, and refuse dials for 11 s. `Send` a proposal and a read | Neither has ended after 60 s | Both fail after 10.1 s |
| Propose to and watch 12 groups, with leaders on all hosts. Stall all connections, and accept new ones. `Send` a proposal and a read | Neither has ended after 40 s, nor a second pair after 20 s | Both succeed after 3.3 s |

Without a proxy, [35% loss](gaps-on-starved-load-machines.md#on-one-machine) for 16 s, with the client stopped half of the time, left attempts
pending for 11 s more, on a connection that got heartbeats.

## The run that led to it

At 20% of [the cell's load](../cell-third-run.md), one load machine had up to 65% steal from second 34 to 50, and retransmitted up to 22% of its
segments. One write and two reads of second 34.5 to 34.6 never succeeded. From second 52 the machine was idle, and from 58 it dialled nothing, but
one process had not ended its load at second 64. That fits this bug. It also fits [a watch that fails over late](watch-fails-over-late.md), because
the load waits for the watches' last events. The process was killed without a record of its state, so the run does not say which.
