# One synced write for each batch

The fast quorum below has since become [all voters](fast-quorum-of-all-voters.md).

## Problem

Every frame was written twice, so that [damage to the last one](bugs/damage-that-resembles-a-torn-tail.md) loses nothing. That cost 2.5 device
bytes for a payload byte, and limited a volume of 125 MB/s to 434,000 entries a second. [The model](model-commit.md) shows that one more
voter can replace the second write.

## What was built

| Subject | The model's draft | Built | Why |
|---|---|---|---|
| The seal | A 4 KiB write after the frame's sync | The existing copy, chosen for each frame | It is concurrent with its frame, so a vote or a bare majority is as fast as before. A copy of frame n proves all earlier ones durable, so recovery and the format are unchanged |
| What a follower reports | A stored and a sealed index | One flag: whether the host's last write is sealed | No sealed index for each replica, which a truncation would have to lower. The flag errs towards unsealed |
| Terms, votes, deletions | Wait for a later seal | Their own frame is sealed | Nothing waits |
| When a leader asks | If few voters keep up, or an entry waits | Whenever a fast quorum is later than the majority by a timeout, even if the entry has committed | One rule covers a host that is down, slow or distant, and keeps the hosts sealing for as long as that lasts |

A follower's acknowledgement is sealed or not whatever it was asked, so the requests and their timeouts affect only latency.

An origin counted only followers. With three voters that can never be a fast quorum, so the leader now reports its own write too.

## Compared with a copy of every frame

Five hosts, 300 groups, 128 bytes, blocking `Propose` on any replica, and an emulated cloud volume: 1 to 2 ms, 3,000 IOPS, 125 MB/s. This table ran the real hosts in
virtual time, with 0.1 ms between them, so CPU time is free. Each cell is one run: p50 / p99 in ms.

| Load | Every frame copied | One write | One write, [overlapping](overlapping-writes.md) |
|---|---|---|---|
| 60,000/s | 3.3 / 4.3 | 3.3 / 4.4 | 2.8 / 3.7 |
| Device bytes for a payload byte there, after 20 s | 2.73 | 1.45 | 1.67 |
| One host down | 3.4 / 4.5 | 3.6 / 4.8 | 3.0 / 3.9 |
| One disk takes 30 ms | 3.4 / 4.5 | | 3.0 / 4.0 |
| Two hosts down, as with a zone | 4.0 / 5.4 | | 4.0 / 5.4 |
| Two disks take 30 ms | 3.8 / 4.9 | | 3.8 / 4.9 |
| 550,000/s | 20 / 25, saturated | 3.3 / 4.4 | 2.8 / 4.1 |
| Device bytes there | 1.78; frames above 1 MiB have no copy | 1.21 | 1.18 |
| 780,000/s | | | 2.8 / 3.9 |

`bench/peers -data /dev/shm -volume cloud -systems termraft-blocking-any` on a quiet 32-core AMD EPYC VM agrees. Three runs of 2 or 3 s after 3 s, p99 in ms:

| Cores of a host, load | Every frame copied | One write | Overlapping | etcd/raft |
|---|---|---|---|---|
| 2, 60,000/s | 6.5, 6.2, 6.5 | 6.5, 6.2, 6.4 | 5.4, 5.5, 6.1 | 11.6, 11.2, 11.7 |
| Its p50 | 4.7 | 4.6 | 3.8 | 5.9 |
| Its cores, all hosts | 4.6 | 4.5 | 5.0 | 4.9 |
| Its device bytes, of which about 1.3 zero-fill the growing log | 3.97 | 2.78 | 3.08 | 1.33 |
| 2, 60,000/s, two disks take 30 ms | 29, 30, 30 | | 10, 12, 13 | |
| 6, 60,000/s | 5.7, 5.5, 5.7 | | 4.6, 4.5, 4.5 | |
| 2, 550,000/s | 1,319, 58, 191 | | 73, 56, 118 | |
| 4, 550,000/s | 34, 37, 37 | | 12, 16, 16 | |
| Its device bytes | 1.77 | | 1.24 | |

We did not find why the row with two slow disks differs here, and not in virtual time.

At a low load, one write alone gains no latency: waiting for the fourth of five costs what the slower of two copies did. It gains bytes and capacity, and it
allows overlapping writes. With a bare majority both designs are the same. So we kept the fast quorum, and `Config.SealEveryWrite` selects the other.

| Fault after a power loss | Every frame copied | Fast quorum |
|---|---|---|
| One host's last write is damaged | Repaired | Nothing is lost. If the host notices, it takes new ids and refills from its peers |
| One device loses all its last writes, copies included | Can lose entries | Loses no entry that a fast quorum has committed |
| Two hosts' last writes are damaged | Repaired | Can lose entries of the last ET/10 |

**A zone down at a high load.** The copies then saturate a volume that single writes fit. A large batch is therefore sealed by a second sync instead:

| Largest copied batch | 400,000/s, two hosts down | 550,000/s |
|---|---|---|
| 1 MiB | | 50 / 54 |
| **256 KiB** | 4.0 / 5.4 | 6.8 / 9.6 |
| 128 KiB | 5.4 / 8.0 | 6.3 / 8.4 |

That applies from the third such batch in a row. For every one, it delayed a single burst on a disk with slow syncs, and `TestStuckGroupDoesNotThrottleTheBurstOfAnother`
failed. The price is 9.2 / 14 at 550,000/s.

## Options that were rejected on paper

| Option | Reason |
|---|---|
| The copy, or parity, within the frame's write | A lost or misdirected write takes both. A whole copy also saves no bytes |
| A synced 4 KiB seal of frame n − 1 beside each frame n | Twice the operations, and 0.3 more device bytes for a payload byte at 60,000/s |
| Unsealed acknowledgements only for batches, and a seal for every other one | 8 to 25% of a follower's entries leave the fast path, so nearly every frame would be sealed |

## Wrong guesses

- That a peer's watermark could require a seal, because it is stored once in a tick. It joins every write that happens anyway, and so
  184 of 196 writes were sealed.
- That an empty frame with a copy is as good a late seal as any. A bare majority's entry was then no longer in the last frame, so damage
  to it was reported and not repaired, and `TestOneOfThreeVotersRestoresItsDamagedLastFrameAfterAPowerLoss` failed. A host with nothing else
  to write now copies its last frame, which also saves a write. That still failed 1 of 20 runs, in which the catalog wrote a frame in the same
  millisecond. So a copy also includes an unsealed predecessor, and recovery takes copies for a gap before valid frames.
- That the timeout can follow the leader's own writes. With three voters, a leader with a slow disk would wait for that disk.

## Tests

The simulator derives what is sealed from the files that a write syncs. It checks each commit against that, recovers copies of each disk
without their unsealed frames, and lets one host of a run really lose them. `internal/mutation/defects_seal.go` lists the planted defects.
