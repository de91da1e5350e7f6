# Canceled calls escaped `MaxPendingBytes`

Found by a model that proposed 1 MiB from 128 goroutines, with contexts of 20 ms. The heap passed 3 GiB within 4 s, while `PendingBytes` stayed under 100 MiB.

**Cause.** A call released its quota with its result. Its copy of the data stayed in the inbox, in a backlog until the next housekeeping, or in an
attempt for four election timeouts.

**Fix.** A caller, the watchdog and the deadline only *abandon* a call: it has its result, and stays charged until its holder aborts, completes or drops it. The loop
already had to end every call that it lets go, so only the places that test `IsDone` needed a change. The engine's backlog and the loop now drop an ended call
at once, so it takes no turn from a live one. The simulator cancels calls in the same way, and requires that no byte stays charged.

**Rejected.** Clearing the data at the cancellation: the loop reads it without a lock. Releasing with the last reference: failed calls never release theirs, and futures count none.

**Cost.** A caller that cancels and retries quickly now gets `ErrOverloaded`. A lost attempt keeps its charge for up to four election timeouts.

**Test.** `TestCanceledCallsStayWithinMaxPendingBytes`.
