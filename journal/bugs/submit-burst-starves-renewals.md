# A burst of submits starved the same client's renewals

Found by a model that tested the fixes. 120,000 submits over a round trip of 20 ms took 10 s instead of 1, and 11 of 20 live
workers expired.

## Cause

The fix for late copies gave submits a session of 256 sequence numbers. A call that waits for one already holds one of the group's
4,096 slots, so renewals queued behind the whole backlog.

## Fix

The scheduler's session may grow to `MaxInFlightPerGroup`.

**Cost.** A client takes up to 4,099 of a group's 65,536 session slots after a burst.

**Test.** `TestBurstOfSubmitsDoesNotStarveARenewal`.
