# Large entries on slow links

## Problem

At 7fc4405, entries of 8 MiB on links of 25 to 200 Mbit/s caused hundreds of elections, and most never committed. A probe
waited behind the entry on the data lane, the suspicion replaced the connection or the leader, and the entry was sent again.

## What each step gained

Five one-core VMs, each limited to 200 Mbit/s. 1,000 proposals a second for 20 s in 300 groups, one in 2,000 of 8 MiB. One run
each. Without large entries, p99 was 91 ms there.

| Build | Leader changes | p99, ms | Writes never confirmed, of 20,029 |
|---|--:|--:|--:|
| 7fc4405 | 2,721 | 22,390 | 4,165 |
| Bytes that arrive are progress; large entries on the bulk lane, with their own window | 355 | 6,095 | 48 |
| And fragments within a delay-based window; no evidence of slowness during a transfer | not recorded | 319 | 63 |
| And a window that shrinks only for a standing queue | 0 | 146 | 71 |

The unconfirmed writes are in the groups that have a large entry. Four copies of 8 MiB take 1.3 s at 200 Mbit/s, and forwarding
0.3 s more, so the call ends `Unknown` and the load generator repeats it. Those runs therefore still fail the check of P4.
Expected to fail: `TestEntriesOfTheMaximumSizeCommitInTimeOnSlowLinks`.

On loopback, on one 8-core VM with the data in memory: 10,000 proposals a second, and one of 8 MiB a second. Calm p99 is 4.8 ms.

| Build | p99, ms | Leader changes |
|---|---|---|
| 7fc4405 | 367, 410, 202 | 120, 202, 122 |
| The bulk lane | 147 | 406 |
| And no copies in the loop | 38, 46, 22, 52 | 129, 431, 135, 527 |

**The target of three times the calm p99 is missed.** The log still copies the entry twice into new buffers, and writes and
syncs it in one batch, for which all groups wait. On that VM whole hosts stop answering for over 60 ms, probably while new pages
are faulted in, and lose their groups. On a busy 32-core machine the same load had no leader change, and p99 went from 50 to
20 ms. The log has since learned to [stage](staged-entries.md) a large entry.

## Options

| Option | Result |
|---|---|
| Fragments on the data lane, which other frames pass | Not built. They would still wait in the socket's buffer, and a custom `net.Conn` has no `TCP_NOTSENT_LOWAT` |
| A connection of their own (the bulk lane) | Kept, but not enough: see below |
| One window for all peers | Not built. One dead peer would hold it |
| A window for each connection, as in LEDBAT | Chosen. In virtual time with a deep queue, the slowest small call beside three large entries takes 37 to 63 ms at 200 Mbit/s, and 48 to 141 ms at 25 |

## Wrong guesses

- **Another connection lets small entries pass.** It does in a model in which connections share a link fairly, and our test
  passed. On real links TCP filled one queue for more than a second, so heartbeats timed out, and the sender was judged slow.
  The tests now use a link with one deep queue.
- **Confirmations need no framing.** Two hosts that each send a large frame would wait for each other, because a keepalive
  cannot be written within a frame. Hence the fragments.
- **A window at its minimum may take the delay for its base.** Each connection then took the others' queue for its base, and
  at 25 Mbit/s the slowest call went from 70 to 315 ms. It may do so only if no window of the host is open.
- **The least round trip of a round filters the noise.** A round of a small window has one sample. A window now shrinks only
  after 100 ms without a short round trip.
- **A frame without an answer is no progress.** It is if it left before the question did, because then it has waited in the
  same queue. Measured from the last progress instead of the question, a link with one dead direction would never be suspected.

## The price

- A change of lane waits for the group's answers, so a large entry in a busy group takes one more round trip.
- A transfer starts with 16 KiB, so 8 MiB take at least nine round trips. For a sequential caller on loopback, in three alternating
  runs on a busy machine, a call with 300 KiB went from 4.3-5.1 to 6.8-7.7 ms, one with 1 MiB from 10-12 to 14-17 ms, and one
  with 8 MiB from 79-86 to 62-69 ms. Eight callers of 1 MiB were about as fast as before.
- A leader whose large entries do not pass, while its small ones do, is replaced after an election timeout instead of 60 ms.
- A host is not judged slow while a large entry or a snapshot passes one of its links slowly.
