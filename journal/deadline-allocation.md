# A deadline that waited for the garbage collector

## Problem

In 5 of about 240 audit seeds on 8-core machines, a call took 8 to 46 ms longer than P1 allows. All five had an election timeout of 50 or
75 ms. The host's own stall monitor had run on time, so nothing excused them.

In the records, events of other goroutines were written 50 to 95 ms after their timestamps, at the instant at which the late calls
ended. So a part of the process had been blocked, outside the library too.

## Wrong guesses

| Guess | Test | Result |
|---|---|---|
| The first touch of a page is slow on a new VM | A program touched 12 GiB on each of 24 new machines | Slow, but no fault took over 23 ms |
| The hypervisor had stopped one virtual core | A separate process on each core logged its stalls, during 72 seeds at 50 ms | Two seeds failed, and no core had stalled then |

## Cause

A flight recorder in the audit's hosts kept the trace of any event that was written 22 ms late, or call that took 92 ms, while the
monitor was on time. Seven of nine traces had goroutines parked in a **garbage collection assist** for 16 to 28 ms, and in three the
watchdog was one of them. A goroutine that allocates during a collection, and has no credit, must help. At the end of the phase such
goroutines queue for one semaphore and are woken one by one. A small heap is collected every 15 ms, so the next cycle begins before that
queue is empty. The monitor had credit. The watchdog never has, because a timer starts a new goroutine for each check.

The traces are of such near misses. None of the five violations had a trace.

## Change

The path from the deadline to the caller's return no longer allocates:

- The watchdog's chunks form a linked list instead of a slice.
- A caller allocates a chunk outside the watchdog's lock, so that a parked caller cannot block a check.
- The three errors of a timeout are prepared once. Formatting one took four allocations, on the caller's goroutine.

Two tests count the allocations. A caller can still be parked while it starts a call, which matters only if that lasts about 2 ET.

Three allocations remain, and their effect was not measured:

- A check adds an ended call to its `CompletionQueue`, whose buffer may have to grow. That can park the check for all calls.
- A caller's first wait creates the call's channel under the call's mutex, which a check takes to end that call. It matters if the
  wait begins just before the deadline.
- A membership call that has committed and not finished formats its error after the deadline.

At e0ad32c, 123 seeds had no violation, 81 of them at 50 or 75 ms. The five failed seeds are among them, but a seed does not fix the
timing. Before the change, 2 of 72 seeds at 50 ms had failed, so this result alone could be chance: about one time in eight.
