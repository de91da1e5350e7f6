# One synced write for each batch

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
