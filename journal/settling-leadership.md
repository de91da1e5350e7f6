# Leadership that settles

## Problem

Five tests decide that a host is slow, and all their measurements depend on what it leads. A starved host without groups looks healthy, and a
good one with a computing job looks slow. The one exemption, for twice the median peer's load, hid a slow leader of a hot group. It also
exempted every leader once two of five hosts led nothing, which was by accident the only brake on a cascade.

## Decision

No test was added. The exemption was deleted, and so was the rule that only a verdict on the wait is followed by the residual test.

| Question | Option | Result |
|---|---|---|
| How a host returns | Permanent verdicts | Rejected. A host that was slow once never leads again |
| | A measure that is independent of the groups | Not found. Under jitter, the starved host waits 3 to 4 ms without groups, and its loaded peers 3 to 5 ms. It lacks only headroom |
| | The idle time of its cores | Not built. It does not show a quota, and is zero for all hosts on a busy machine |
| | **An offset on the load that it reports, which falls to zero** | Chosen. The balancer of 0.5.0 obeys it unchanged. In one trace the host settled at 15 groups of 300, with a wait of about 5 ms |
| Whether a wait follows the work | Exempt a high load | Deleted |
| | A mark on each leadership that came from a slow host | Not built. After one episode every host has such marks |
| | **The first handover is a trial; the successor is exempt while its work has doubled and its wait is like its predecessor's** | Chosen |
| A job's CPU time | A trial alone | Rejected on paper: 120 elections for each run, and a job that first waits would be cancelled every time |
| | Find out which goroutines run | Not built. That needs a dump of all stacks |
| | **The process's CPU time: saturation beside a running job is load for 10 s** | Chosen |

## Wrong guesses

- **The exemption only hides slow hosts.** Without it, pauses of two hosts left 150 groups on each of two others. Those were overloaded, called
  themselves slow, and handed all 300 groups to one host, and then to the starved one. Calls took up to 11 s. A busy host now keeps its groups
  while only a minority could take them.
- **A successor that inherits a wait should keep its work.** That is the likely reason why one host then kept 300 groups for 10 s. Work that
  consists of many groups is no longer exempt.
- **A probation as long as the penalty.** A recovered host missed the existing bound of 6 s for its return. At half that length,
  relapses no longer tripled the delay of its return, which another test requires. It is 1.5 s shorter than the penalty.
- **A probation of fixed length is enough.** The peers' waits rose for a few seconds, and the starved host got 41 groups in that time. The
  probation now grows with the time for which a residual wait has kept the host out. With a second for each second, it still got 12 groups a
  second, and failed one run of five on a disturbed machine. The factor is 3.
- **The offset limits every return.** A slow host hands over whatever the loads, and gave the starved host 171 groups on an overloaded machine.
  A preferred zone and an election ignore loads too. Heartbeat frames now carry the share that a host withholds. 0.5.0 ignores it.

## Results

Five one-core hosts with 300 groups at 12,000 proposals a second, unless stated, on a machine whose other work often took a part of those cores.
Times are in ms.

| Case | 0.5.0, one run | Now |
|---|---|---|
| A job computes for 3 s: elections in 50 s; cancelled runs | 655; 8 | 2; 0 |
| The leader of a hot group loses a third of its time: p99 from 6 s later | 46, and no handover | 10, 23, 12 |
| A starved host, and pauses of two others: the groups that it wins; the longest call | 145; 2,144 | 27; 367. 22; 288. 40; 621 |
| A starved host, and jitter on the others: the same | 111; 2,902 | 60; 425. 19; 132. 74; 1,297 |

The last run of each starved host is of a build whose probation advances during the final 3 s in which a host is recovering. That met a test's bound of
4.5 s for a first return, but a first probation of 1.5 s can then be over before the host is normal: it got 52 groups at once. It was undone.

## Needless changes in the cell

**Verdicts among busy peers.** On nine machines at half of the cell's load and more, four verdicts in two runs rested on a wait of under three times the
median peer's, such as 14 ms against 5. Each host then handed over hundreds of groups, and their clients. One had 3% of steal, and one followed a second after it had
taken the groups of another. The test of the wait was the only one that allowed for no noise. The peer's wait now counts as noise, as its delay does in the
test of round trips and writes. In the simulator, equal CPU quotas made a host slow in 6 of 18 schedules, and now in none. The tests for a starved
host failed in the same number of schedules as before. The rule has not run on separate machines.

**The balancer under churn.** It answered each hop of a busy group by moving idle ones, since only those are old enough. A host that has just gained a group now
waits until such a gap has lasted for two election timeouts. Waiting on every host failed the test that requires a prompt answer to a rise in traffic.

| Leader changes a second, of which 900 are requested | Before | After |
|---|---|---|
| 40% of the cell's requests, with the wait on every host | 915 to 1,046, in two runs | 896 to 919 |
| All of them | 990 to 1,183 | 895 to 913 |

## Not solved

- If the hosts together lack the CPU time for the load, each still becomes slow in turn.
- A host whose limit shows only under load is tried again, at growing intervals of up to about a minute and a half.
