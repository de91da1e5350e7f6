# Forwarded commands committed out of order in one term

Found by a model that tested the core. While a transfer failed, the `ProposeAsync` calls of one goroutine on a follower committed
in another order.

## Cause

The leader rejects commands during a transfer, and the follower repeats them at its next housekeeping. Later commands passed those
that waited, and a command that was rejected twice went to the end of the queue.

## Fix

Rejected commands wait at the head of the queue, in the order of their first attempts. After a rejection the follower forwards one
command at a time, until one commits. If the leader has accepted a later command that was already on its way, the rejected one
ends as `NotLeader` with `ErrForwardLost`.

**Cost.** One more commit delay after a failed transfer. If a transfer fails within one round trip of a follower's first rejected
command, that command is refused instead of reordered. Each commit has one more comparison.

**Test.** `TestLaterCommandsDoNotPassRejectedOnes` and `TestRejectedCommandIsNotRepeatedAfterALaterOneWasAccepted`.

## Rejected

Stopping at the first rejected command leaves those in flight. Repeating the whole window at each housekeeping keeps the order,
but on a slow link every repetition risks that refusal.
