# Hosts that are short of CPU time

## Problem

On 200 one-core machines at 60,000 proposals a second, 1,986 calls took from 2.0 to 3.3 s, which breaks P1. The same
machines changed about 20 leaders a second without any fault. There was no profile of either.

## Finding the cause

Two smaller setups reproduce it:

- **One computer.** Five `fleet machine` commands, each with three hosts and a client, are pinned to one core each beside a
  busy loop, with 12,000 proposals a second at zipf 2. At nice 10 the longest call took 665 ms, and at nice 15 1,796 ms. At
  nice 19 a host gets 3% of a core, and 58,539 calls took up to 5.2 s.
- **Ten one-core machines,** `machines-10-starved.json`. The first run had calls of 4.8 s. A host got 8-10% of its core, the
  tunnel and the machine's own services 30%, and 24% was stolen by the hypervisor.

A temporary probe logged each pass of the loop, from one taking of the inbox to the next, that exceeded 300 ms. The longest,
on the ten machines:

| Waiting to run | In steps | Frames, calls | CPU time of the process | Page faults |
|--:|--:|--:|--:|--:|
| 11 ms | 3,641 ms | 1, 0 | 276 ms | 6,988 |
| 628 ms | 1,908 ms | 117, 208 | 263 ms | 7,497 |
| 36 ms | 2,385 ms | 167, 1,440 | 137 ms | 3,551 |
| 459 ms | 1,555 ms | 756, 5,220 | 171 ms | 4,340 |

So the time passed **inside the loop's steps, in a process that was running,** at under a tenth of full speed. It was not in
the scheduler's server, whose time is not part of a call, and it was no pause. Three things combined:

1. Only the loop enforced the deadline, between steps, and not at all for calls that were still in its inbox.
2. A step's input is bounded, but its work is not: one acknowledgement can commit a whole backlog. `growslice` had 18% of the
   CPU time of the two worst hosts; buffers for frames, log batches and applies grew into fresh pages.
3. The client made the backlog. After ET/4 without a success it sent each waiting request to one replica after another, and
   each forwarded its copy to the same leader. It also had no limit for one group.

## Changes

- **A watchdog** (`internal/engine/watchdog.go`) ends overdue calls from a timer, every ET/10 while any is in progress. The
  runtime preempts a long step, so it needs only a little CPU time. If the loop is late, it ends calls at 1.4 ET.
- **Duplicates are rationed.** A group sends four in each ET/20, and the rest only once one of them has won.
- **A window** of 4,096 requests for each group. A request keeps its slot while it backs off, so this is the retry budget too.
- **The disk and the state machines are timed by a clock that stops while a tick is overdue.**
- **The slow-host margin** grows by six times the peak lateness of the host's ticks. The factor was reasoned, not tuned.

`machines-10-starved.json` on four sets of ten machines. Each set ran all four variants, in a rotated order. The first row is
303e456, and the others are 6eae1ec, which also has other changes to the log and the balancer.

| Variant | Passed | Longest call, ms | Duplicate commits | `Unknown` | Never committed | Leader changes | Resident, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 0 of 4 | 3,578-4,988 | 212,000-476,000 | 166,000-292,000 | 0-16,893 | 44-80 | 130-197 |
| **All changes** | 4 of 4 | 904-1,825 | 7,900-30,000 | 0-17,502 | 0, 0, 0, 47,876 | 0, 0, 0, 19 | 55-93 |
| Without the window | 3 of 4 | 1,524-2,178 | 41,000-120,000 | 833-178,000 | 0-6,574 | 0, 0, 0, 23 | 74-207 |
| Without the margin | 4 of 4 | 1,580-1,820 | 10,000-20,000 | 243-27,276 | 0-41,458 | 7-14 | 50-75 |

Before, the four runs logged 32 stalled disks and one stuck state machine. The other twelve logged none.

Single runs on the first ten machines, with the probe:

| Variant | Longest pass of the loop | Longest call | Never committed |
|---|--:|--:|--:|
| Before (with profiling) | 3,652 ms | 4,845 ms | 13,874 |
| The watchdog alone (outputs of 8 machines) | 2,986 ms | 2,172 ms; one call was late | 2,955 |
| ... and the client's changes, window 2,048 | 525 ms | 969 ms | 62,228 |
| All changes, window 2,048 | 2,106 ms | 1,805 ms | 32,722 |
| All changes, window 4,096 | 420 ms | 1,017 ms | 0 |

A window of 2,048 held the hottest group, which is offered 18,000 a second, below what its hosts could commit. 4,096 is also
about what a congested host admits for one group.

On one computer at nice 19 (one run, with less other work), the longest call is now 1,960 ms.
P4 still fails there, in 4 groups instead of 17.

Failover did not become slower. On loopback with client load, one run each on a busy machine, before and after: p99.9 was 983
and 971 ms with a host cut off, and 565 and 541 ms with flaky links, where the slow host still handed over.

## What it costs

`machines-200-rack.json`, three runs in this order on the same machines. All passed.

| Commit | Leader changes: calm phase, whole run | Slow-host handovers | Duplicate commits | p50 | p99 of the four phases |
|---|--:|--:|--:|--:|--:|
| 7c287ef | 0, 310 | 2 | 2,880 | 49 | 324, 440, 508, 594 |
| 303e456 (before) | 969, 3,556 | over 430 | 38,878 | 54 | 215, 573, 220, 233 |
| 7c287ef | 0, 291 | 2 | 3,361 | 50 | 197, 270, 467, 1,860 |

The flapping was gone, but p99 over the whole run was 483 and 1,417 ms against 268. The tail is the hottest group's, whose
client shares a core with one of its replicas. `fleet-hot-group.md` looks for the cause, and finds none in these changes.

## Wrong guesses

- **The process was not scheduled at all, so the calls were really paused.** It ran in every one of the long passes. An
  allowance for the time that a thread waits for a core would have excused the bug.
- **A retry budget would be the fix.** It removes most of the backlog, but a pass of 2.1 s occurred with it too. The watchdog
  alone was not enough either.
- **The loop competes with thousands of goroutines.** A host had about a hundred.
- **The 200 machines would show the bug again.** The old code passed there this time. Only the overloaded ten fail reliably.

## Admission while nothing commits

Without the window, one run in four above still had late calls. Admission reacted only to slow commits, ran only when the loop
did, and counted timeouts as progress. Four runs were also too few: ten showed that P1 failed with the window too.

| Step | Change |
|---|---|
| A (b5c3589) | Four ticks without a commit on a busy or late loop are congestion. So are two checks of the watchdog that find the loop late. Only successful calls count for the rate |
| B (in 5e3c42b) | Repeated late ticks are congestion, whatever the commits show. One late tick is what a pause causes |
| C (in 5e3c42b) | On such a host the least limit is what it finishes in one ET, down to 256 KiB, instead of 4 MiB |
| D (cf78928) | The watchdog ends calls earlier, down to 0.7 ET, by four times its own second highest recent delay |
| E (14ac3c0) | The command runs with `GOMAXPROCS` 4 where the default is 1. It was measured through the environment variable |

`machines-10-starved.json` on twenty sets of ten machines, in four series with rotated variants. Machines differ, so rows are
only roughly comparable. `Unknown` and resident memory are the medians of each series.

| Window | Variant | Passed | Broke P1 | Broke P4 | Longest call, ms | `Unknown` | Resident, MiB |
|---|---|--:|--:|--:|--:|--:|--:|
| None | Before (d217ec4) | 4 of 10 | 4 | 5 | 3,595 | 58,000 | 140 |
| None | A | 5 of 10 | 3 | 3 | 2,519 | 76,000 | 152 |
| None | A, B | 5 of 10 | 4 | 2 | 2,232 | 20,000 | 160 |
| None | A, B, C | 7 of 10 | 3 | 1 | 3,199 | 14,000 | 100 |
| None | A, D | 6 of 10 | 1 | 2 | 2,059 | 59,000 | 144 |
| None | A to D | 15 of 20 | 0 | 5 | 1,986 | 14,000-50,000 | 105-139 |
| None | **A to E** | 10 of 10 | 0 | 0 | 1,815 | 1,400-2,000 | 79-80 |
| 4,096 | Before (d217ec4) | 8 of 10 | 2 | 0 | 2,017 | 1,300 | 70 |
| 4,096 | A | 9 of 10 | 0 | 1 | 1,998 | 1,900 | 73 |
| 4,096 | A to D | 14 of 20 | 2 | 5 | 2,291 | 0-900 | 54-62 |
| 4,096 | **A to E** | 10 of 10 | 0 | 0 | 1,759 | 0 | 58-61 |

One "A, D" run failed in its setup. Twenty more runs are left out, because their machines were started after time 0.

**The backlog of calls was the wrong suspect.** A probe logged every interval of over 500 ms between two checks of the watchdog.
The longest, of about a second, had under 100 KB of calls in progress, about 50 ms of CPU time and 800-1,800 page faults. The
process had a twentieth of a core and one thread for Go code, so the timer waited for whichever goroutine held that thread. Four
threads let the kernel run the timer. They also raise the process's share of a contended core; the two effects were not
separated. So admission (B, C) saves timeouts and memory, while D and E keep the promises.

With one thread and the window, A to D broke P4 more often than the code before. In the two such runs that were read, the gaps
were simultaneous and in groups with one client. C multiplies refusals by about ten, and their retries load that client. That was
not the cause: see "The gaps with one thread".

Other effects, on one computer with loopback:

- **The onset of overload** (`bench/peers -workload overload -rate 900000 -duration 2s`, three alternating rounds, idle cores):
  peak resident memory fell from 1,165 (worst 1,213) to 773 (807) MiB, and commits rose from 562,000 to 633,000 a second. With
  other work on the same cores both versions sometimes collapse: the worst rounds committed 100,000 before and 3,000 after.
  `attempt-window.md` has the cause.
- **Admission cannot bring that to 256 MiB.** At the onset the ledger held at most 45 MiB, while 130-300 MiB were live: log
  arrays, byte buffers, the completion queue and the inbox. The collector doubles that.
- **A burst of 100,000 proposals** of 128 bytes had no refusal in 24 trials, on ten cores and on two. With three hosts on two
  busy cores a burst takes 300 ms to submit, and 1 trial in 21 had refusals, before and after A. A threshold of two ticks
  instead of four made that 6 in 21, against 2.
- **`one-group` gets refusals, before and after:** in 3 and 2 of 4 rounds. Its closed loop has 85 ms of latency. Presumably one slow
  tick starts the limit, and its retries then keep it in force. `attempt-window.md` confirms and solves that.

## The gaps with one thread

With `GOMAXPROCS=1` and a busy loop added to each of the ten machines, 3 of 8 runs broke P4, with gaps of 6 to 8 s. A temporary probe
in the checker listed the attempts around each long gap. It found two kinds.

**Every violation was the scheduler's client.** All six groups of one client had their gap together. The hosts had finished those
calls within 0.4 s, and the client read the replies 7 s later, while its timers ran on time. The gaps began about `RetryTimeout` after
the queue behind the hottest group's window had started to grow. `releaseSlot` then failed all expired calls, over 100,000, in one
loop under the client's mutex, and the queue kept expiring meanwhile. They now fail 256 at a time, from the timer's goroutine. Four
threads had only given the client a larger share of the core.

**The other kind, of 2 to 4 s, was the hosts'.** Thousands of calls ended `Unknown` in one group, because ended calls reopened
admission while their entries were still queued. `attempt-window.md` has that.

Eight runs of each variant, rotated over four sets of machines, with the busy loop. One machine's output was not collected, so two runs
of each variant are incomplete.

| Variant | Broke P4 | Longest gaps, s |
|---|--:|---|
| Before (dd8df4e) | 1 | 7.2, 1.8, 1.7, 1.4 |
| The first attempt window, and the client's fix | 0 | 4.1, 3.7, 3.4, 1.1 |
| ... and one attempt at a time after a timeout | 0 | 1.7, 1.5, 1.3, 1.3 |
| ... and a window of 512 KiB | 1 | 5.5, 2.8, 2.0, 1.5 |

Both violations were in the first run on new machines, as were all three of the probe's. Without the busy loop, 16 of 16 runs passed, half of them
before the changes. On one computer with 24 busy loops on each core, the load generator falls 20 s behind its schedule, the
other machines end the run without it, and the run fails before and after.

With the final window (90e5b87), one thread and the busy loop, 2 of 12 runs still broke P4, by gaps of 5.3 and 6.9 s, both in the first run
on new machines. In the second, both groups shared a host that logged a round trip and a log write of 5 s, with its ticks late for most of that
time. It presumably led them: a starved host hands over nothing, because that had caused the flapping above. The other run was not traced.
Expected to fail: `TestHostThatIsStarvedWithinStepsHandsOver`.
Six runs with default settings passed.

## Requests that never commit

One passing run left 47,876 requests uncommitted. All were in the hottest group, and were due in seconds 26 to 30. That group was
offered 18,600 a second, more than its machines could commit, and the run had a gap of 4.7 s. So the queue behind the client's
window grew past `RetryTimeout`. The whole run had only 25,378 `NotLeader` and `Unknown` calls, so most of those requests were
probably never sent: the client ended them with `ErrOverloaded`. That is the intended load shedding, and no promise covers it. It
recurred in 1 of the 10 runs of the final code with the window.

## The fault tests on two cores

`TestPromisesHoldUnderFaults` runs five fleets at once again. Under the race detector on two cores, its hosts do stop running
for hundreds of milliseconds, so they measure that (`measure_stalls`). A stall is the time for which a 10 ms timer was overdue,
**less all CPU time of the process**, and only after a call's first 1.7 ET. So the library cannot earn an allowance by being
busy. None of the runs on separate machines above uses it.

The package's tests ran 30 times with `-race` on three otherwise idle two-core machines, 12 of them beside two busy loops. All
passed. In three runs 25 calls, of up to 2,180 ms, needed the allowance.

Of four earlier runs on two cores of a shared machine with a load average of 65, one failed P4: in "kill and wipe", a host took
3.3 s to start and the three together got 0.11 of a core, and the gap was 5.8 s. P4 has no allowance for stalls.

The allowance first excused a call for any stall that covered its excess, although P1 promises to absorb 0.175 ET. It now needs
a stall above that. A deadline of 2.05 ET fails the test. With `-race`, on two cores beside two busy loops and at a load average of
80 to 130, five fleets at once failed 7 of 24 runs, on P4 or P1. "Kill and wipe" then took up to 6.8 s to recover.
With one fleet a core it took at most 0.33 s and 12 of 12 runs passed, so the cause is the shortage of CPU time. The test keeps
five.

The kernel's scheduler statistics confirm that. With 1 to 7 busy loops on each of the two cores, 7 of 7 runs passed. With busy loops that
have scheduling groups of their own, 1 of 3 runs failed P4. Its processes, built with the race detector, each got 1.4% of a core. They were
runnable in 97% of the samples, and their threads waited 216 times as long as they ran. One host needed 56 s to start.

Without busy loops, 1 of 12 runs with `-race` on two cores then had a call of 2.003 s. The watchdog's check came up to 1.8 ET after a call's
start, which left 0.2 ET, and the checker excuses only stalls above 0.175 ET less the process's CPU time. The watchdog now ends calls
between 1.6 and 1.7 ET. The checker is unchanged.
