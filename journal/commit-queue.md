# The intake limit follows the commits

## Problem

Nothing limited a host's bytes in flight unless it was short of CPU time: [the bug](bugs/overloaded-disks-collapse.md).

## Options

| Option | Result |
|---|---|
| Apply `hostLimitBytes` to a window's first proposal | Not built. Each window has its own, old value, and a waiting proposal needs a wake-up from another group |
| Hold proposals in the engine's backlog | Not built. Reads and barriers share its flows |
| Limit by the age or size of the bytes in flight | Not built. Groups without a majority would count |
| Let the commits' latency set the existing intake limit | **Chosen.** It reuses that limit's counters, priorities and shares |

The limit is the rate of applied bytes times a target latency, plus 128 KiB. The constant makes the hosts converge to equal rates.

## What went wrong on the way

These ran in virtual time, with three hosts, 200 groups and disks of 8 MiB/s.

| Variant | Result | Change |
|---|---|---|
| End the limit ET/4 after the last refusal | With ten large calls a second it ended by chance, and that host starved the others | It lasts while there is a queue, and a refusal within an ET |
| Take the base from `FixedLatency` alone | With slow syncs on two hosts, the third refused most of its calls for 4 s | The peers' write times count while the host's own are short |
| Measure syncs by writes of up to 32 KiB only | A busy log has none, so syncs of 170 ms refused 80% for 3 s | The first slow write of a usual size measures them too |
| Let any such write measure them | One that had waited for a large write raised the target to 1 s, and a third of the calls failed, in 1 of 30 runs | Not after a large, slow write |
| Count the calls of leaderless groups | They filled the limit, and their host committed nothing for 2.7 s | They are exempt |
| No room beyond the limit for large entries | 78% of the capacity, with entries of 512 KiB | Half of the largest size is added: 91 to 96% |
| Follow the rate also below the target | At half the capacity, 6% stayed refused, in 1 of 30 runs | The limit is up to doubled there |

## Result

Five one-core hosts with emulated disks, on a busy machine. The figures for 0.5.0 are those of the bug's report.

| Commits a second | 0.5.0 | Now |
|---|--:|--:|
| 3,000 groups, 15,000 bytes, disks of 30 MiB/s | 2 to 8 | 1,870 to 1,890 |
| 3,000 groups, 64 KiB at twice 60 MiB/s | 0 | 830 to 860 |
| Small calls beside those, of 1,000 | 0 | 990 |
| 300 groups, 1 MiB at twice 125 MiB/s | 2 to 11 | 101 |

Without an overload those disks carry about 820 and 100. The median latency under the limit is 160 to 260 ms, for all priorities.
Floods of one group, a slow disk on one host, and blocked callers at three times the capacity showed no difference from 0.5.0 beyond the noise, in two runs each.

## Cost and limits

- A few additions for each applied batch, and one atomic load for each dispatch. Not measured alone.
- A stall of all disks for ET/2, at half their bandwidth, refuses about ten of 250 calls. It refused none before.
- A latency that neither a round trip nor a sync explains, such as that of a near voter which lags, refuses calls for some seconds, until it has lasted with few bytes in flight.
- The onset is not covered. At 5.5 times 60 MiB/s the hosts admitted 4 s of work, and most calls failed meanwhile. A trigger on the age of the
  host's own write would be earlier, but cannot tell a stall from a flood. It was not built. [The host's window](host-window.md) has since covered it.
- A host that was restarted during that flood did not catch up before its end. A tenth to a fifth of the small calls failed meanwhile; [that is still open](bugs/restarted-host-stays-behind.md).
