# The fleet tool's load generator

## Problem

Latency runs from a request's intended time, so the generator's lateness is part of every figure, and the target for p99
is about 3 ms. With embedded load the generator shares the host's two cores, so it cannot spin. An idle Go process waits
for its timers in `epoll_wait`, whose timeout is whole milliseconds.

## Options

`BenchmarkRun` in `internal/fleet/load`: 120,000 arrivals a second, nothing submitted, two pinned cores of a 32-core VM,
two runs of 1 s each. Other work kept the machine's load average near 20.

| Timer | Least interval | Cores | Lateness p50 | p99 |
|---|---|---|---|---|
| `time.Sleep` | 100 µs | 0.06 | 589 µs | 1,245-2,752 µs |
| timerfd with `File.Read` | 100 µs | 0.53-0.56 | 73-77 µs | 163-172 µs |
| ... and a read deadline | 50 µs | 0.80-0.82 | 47-49 µs | 106 µs |
| ... and a read deadline | 100 µs | 0.64-0.65 | 73-77 µs | 155 µs |
| ... and a read deadline | 200 µs | 0.46-0.48 | 131 µs | 262 µs |
| timerfd, raw system call, never read | 100 µs | 0.21-0.22 | 69 µs | 139-155 µs |
| **... and a read deadline** | **100 µs** | **0.34-0.36** | **69 µs** | **139-147 µs** |

Inside the hosts: `scenarios/speed/embedded.json` cut to 5 s, three alternating runs, on the same busy machine.

| Timer | Cores of the five hosts | Lateness p50 | p99 |
|---|---|---|---|
| `time.Sleep` | 6.65, 6.93, 6.37 | 69, 73, 81 µs | 0.7, 0.7, 2.8 ms |
| `File.Read` and a deadline | 6.65, 6.87, 6.83 | 86, 73, 81 µs | 1.8, 0.5, 0.9 ms |
| raw, no deadline | 6.74, 6.93, 6.48 | 114, 102, 122 µs | 1.8, 1.0, 2.5 ms |
| **raw and a deadline** | 6.46, 6.66, 6.59 | 86, 73, 81 µs | 1.7, 0.6, 1.4 ms |

## Decision

A timerfd in the runtime's poller, armed by a raw system call, together with a read deadline, and at least 100 µs between
wake-ups. The timerfd keeps an idle process (a client, a lightly loaded host) on time. The deadline is a runtime timer,
which a busy process checks more often than it polls descriptors: it saves about 35 µs of median lateness there.

## Wrong guesses

- A bound on the queue of failed requests was expected to prevent a retry storm. The whole queue was resent every 20 ms,
  so an overloaded fleet made 13.0 million calls for 4.8 million requests, and the retries took 13% of a host's CPU time.
  Retries now also have a rate limit.
- A wake-up was expected to cost 5 to 10 µs. The first version cost 65 µs on this VM. Replacing two ordinary system calls
  by one raw call halved that; the likely cause is that an ordinary call wakes the runtime's monitor thread.
- The choice of timer was expected to matter most inside the hosts. There its cost is below the noise, and `time.Sleep`
  is as punctual as the timerfd, since the scheduler runs all the time.
- The p99 lateness inside a host is 0.5 to 2.8 ms with every timer, against a goal of 200 µs. It is presumably the wait
  for one of the two cores, which a request handler in that process would have too; this was not traced. Each report
  shows it as `generator_lateness_*_ms`.

## Dividing a skewed load among machines

Groups went to the client machines by index. With 3,000 groups and zipf 0.99 the hottest has 11% of the load, and its machine a sixth of the rest as well,
so it saturated first. Within a machine, the processes took groups in rounds, which cannot even out such a group either.

| Option | Result |
|---|---|
| Send a hot group's writes from several machines | Rejected. The checker orders requests by one machine's monotonic clock |
| Send only its reads from other machines | Rejected. Those reads could not be checked against the writes |
| **Each group, heaviest first, to the lightest machine, with equal numbers of groups** | Six machines have a sixth each, within 2%. The hottest group sets the limit from nine machines on |
| **Several processes of one machine for a group above one process's share** | The checker already merged the processes of embedded load. Not for workers with watches, whose check is in one process |
