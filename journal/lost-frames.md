# A lost frame is no error

With 1% packet loss on all links, about 1% of in-process proposals failed. A peer was suspected after 60 ms, before TCP's
retransmission at 200 ms. Its connection was replaced, and the forwarded calls in it were lost.

The figures are single runs on a shared machine: five one-core hosts in network namespaces, 300 groups, 30,000 proposals/s.

| Fault | Build | In-process p99, ms | Failed |
|---|---|---|---|
| 1% on all links | Before | 208 | 0.74% |
| 1% on all links | Retransmission, and `TCP_RTO_MIN_US` of 20 ms | 18 | 0 |
| 20% on one link, one way | The same, with a relay after two stalls | 110 in the first 3 s, then 20 (p99.9 176) | 0 |
| 20% on one link, one way | Also the loss rate from `TCP_INFO` | 34 in the first 3 s, then 12 (p99.9 23) | 0 |

The two changes of the second row were not measured separately. Kernels before 6.15 lack the socket option, so they will be slower.

- **Only the recipient can deduplicate.** A restarted leader would reject a repeated forward that its predecessor had appended, and the
  follower would propose it again. So a recipient that does not know the series skips every repeated frame.
- **Repeating large frames failed.** On a path with too small an MTU, the frame blocked each new connection, and the leader resigned after 30 s
  instead of under 5. One repetition was enough for that. Emptying the history at each large frame also lost the small frames
  around it, so a signal now takes the large frame's number.
- **Small frames add up.** On that path, the probes behind a large frame were repeated in one write, which exceeded the MTU too: 13 of 60 runs
  took 27 s. The first KiB of a retransmission now has its own write.
- **Waiting for the next frame was wrong.** A lane without a permanent connection kept its unacknowledged frames until then, so a catalog
  request could arrive long after its timeout. The loss of a connection with such frames now causes one dial, whose failure drops them.
- **Stalls alone find a lossy link late,** since the shorter timeout prevents most of them: see the third row. `TCP_INFO` now supplies the loss rate too.
- **A lossy host is no lossy link.** Its peers would relay through each other in a chain, so a relay with a lossy link refuses.
- **A wrong guess:** version 5 has series 0, which first counted as a known series, so new frames were skipped.
