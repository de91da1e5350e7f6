# After an outage, clients keep dialing the hosts that are still down

- **Found by:** a model that tested the scheduler and timers.
- **Symptom:** Five hosts lost their peers for 20 s, and three got them back. Some of 300 clients asked only the other two for up to 27 s,
  so 2 to 13 live workers expired in each run.
- **Cause:** The outage raises `parallelDials.delay` to 4 to 8 election timeouts, and only a prompt success resets it. Idle connections are
  closed meanwhile, and the next dial shares its round-robin cursor with the requests, so it can return to a host that has just failed.
- **Fix:** Any majority of the voters has a member of the healthy one. So the delay applies only to dials beyond a majority, and the client keeps
  that many connections until a reply is prompt, or nothing has failed for 10 ET. Probes on them find the healthy host.
- **Cost:** During an outage, a client of one group holds three connections to five voters, where it had one or two. It dials no more often: 10,337 times
  in the histories below, against 10,391.
- **Tests:** `TestClientsFindTheMajorityAfterAnOutage`, `TestClientFindsTheMajorityAfterAnyFaults`. `TestClientRarelyDialsDuringAnOutage` guards the dials.

## Other histories

One sequential caller in virtual time, and five mock hosts. One to three phases of up to 20 s make each host slow, cut off from its peers, refusing,
paused, unreachable or crashed. Then three hosts are healthy. The cells are the time until the first success, in s.

| | Histories | Median | 99% | Longest |
|---|--:|--:|--:|--:|
| Before | 2,000 | 0.8 | 12.1 | Over 190 |
| With the fix above alone | 2,000 | 0.6 | 4.6 to 5.0 | 8 to 12 |
| With the changes below | 20,000 | | 3.2 | 5.9 |

| What the traces of the longest showed | Change |
|---|---|
| Retries alternated between two hosts that refuse at once, and never stall. A retry that the budget deferred also skipped a healthy host in the round-robin order | A retry prefers the replica that has failed least recently. Failed attempts make the client dial up to a majority |
| After slow replies, the stall timeout stayed at 2 ET through any outage, and cut-off hosts answered within it, so they remained healthy | It returns to ET/4 after 2 ET of failures without a success. A host's own timeout makes it unhealthy |
| A call waited for 6 ET for the handshake of a paused host, beyond its `RetryTimeout` | That attempt ends as `NotLeader`. A call that may start no attempt still makes the client search |
| A dial returned to the unreachable host whose dial had just ended | Failed hosts are dialled in the order of their failures |
| The retry budget delayed a call for up to 1 s after a probe had found a healthy host | That probe earns a retry |

Five of the 20,000 took over 5 s. In four, the caller waited for a call past its `RetryTimeout`, whose last attempt had gone to a silent host. The client
had found the majority by then, and the next call succeeded at once.

**Failed attempt:** exempting all dials for lookups from the delay raised those of `TestParallelDialsBackOffWhileAllHostsAreSlow` from at most 24 to 35.
They are exempt only while a call waits for the answer.
