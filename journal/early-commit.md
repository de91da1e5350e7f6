# A forwarded call commits at its origin

## The problem

A forwarded call took four message delays: to the leader, to the followers, back to the leader, and to the origin. With
[rounds](rounds.md), each also waits half an interval. On two-core VMs one delay with its wait was about 3 ms of a p50 of 13 ms.

## Options

| Option | Delays | Decision |
|---|---|---|
| The origin sends the payload to all, and the leader only the order | 3 | No shorter than the next, and a follower must join two messages |
| Followers also acknowledge to the origin, which applies the commit rule | 3 | **Chosen** |
| The same, and the leader reports its own write too | 3 | Estimated at 0.6 ms less with five voters. Not built: it needs the leader's writes tracked by batch |
| Move leaderships to the callers | 2 | Calls on one group come from all hosts |

In a round, the copies travel in frames that leave anyway. A lone forwarded call paid three more packets for one delay less: 15.2
instead of 12.4 on loopback. Large fleets of small machines are short of packets at just such rates, so a lone call among nearby peers
now takes the four delays.

## Why it is as safe

An acknowledgement of a record needs no replica id. The follower defers a record only if its log ends just before it, in the same term,
and if that log's membership lists its id. The leader sends records only under a committed membership that is not joint. So a majority of
such acknowledgements is exactly what the leader would commit on, and `spec/batch.pml` never assumed that the leader lives to see it.

What changes is that **the leader's commit index no longer covers every result.** Two things relied on that:

- **Reads.** A caller gets its result at the origin, and reads on the leader before the acknowledgements arrive there. A read now waits for
  the last entry that was sent with origins. Without that, the simulator reports a stale read within 37 seeds.
- **`CheckSafeToStop`.** It counted a leader with a stalled disk, because the entry that it lacked was not yet committed there. We had not
  thought of it; an existing integration test failed.

The simulator's commit rule said that a leader is the first to commit an entry. A follower may now be, but only if a majority has sent
acknowledgements of that index in that term, and the check of a durable quorum is unchanged. Seven planted defects are caught.

## Gain

Blocking `Propose` on any replica at 60,000/s, five two-core VMs, alternating runs of 5 s on two sets, in ms:

| | p50 | p99 |
|---|---|---|
| Rounds | 13.4, 12.2; 13.8, 13.7 | 26, 27; 33, 30 |
| With the early commit | 10.6, 12.0; 10.8, 11.3 | 27, 28; 24, 27 |

The median falls by about 2 ms. The gain in p99 is within the noise, because stalls of the origin or the leader set it. With 30 ms between all
hosts, this and rounds together took p50 from 73-75 to 54-56 ms, and p99 from 93-101 to 74-80 ms.

An acknowledgement that overtakes its batch is dropped, and the leader's report then ends the call as before.
