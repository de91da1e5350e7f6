# Why the F01 script failed on some seeds

## Problem

`TestF01_LeadershipFlapsUnderAJob` in `internal/sim` moves a leadership away and back 1,000 times. It failed on two
seeds, and passed 60 after `4b2b5a8`. Those two were not traced or recorded, so the fix might only have shifted the
schedule.

## Trace

On `d3aff86`, the parent of that fix, the script fails on 10 of 60 seeds (1, 11, 18, 26, 31, 34, 41, 43, 44, 45), each time
because a job's proposal on host 1 ends with `ErrTermEnded`. Seed 1:

| Time, s | Event |
|---|---|
| 4.011247 | Host 1 has won term 1780 by a transfer. Host 2 gets its entries, on the data lane, and follows it |
| 4.011263 | Host 1's vote request arrives, on the control lane. As a transfer it bypasses stickiness. Host 2's log is now newer than the request's, so it forgets its leader and must campaign |
| 4.011297 | Hosts 3 and 4 are in term 1780 but have no entry of it yet, so they are not sticky, and have granted the pre-vote |
| 4.012037 | Host 2 leads term 1781 |
| 4.013657 | The script's next job proposal, on the deposed host 1, ends `NotLeader` |

Every result was true. The defect is a needless election.

## Does `4b2b5a8` remove that cause?

Temporary counters recorded each overtaken vote request, and whether a pre-vote or an election began on a replica that
had received one in its current term.

| Code | Seeds | Failed | Overtaken requests | Pre-votes after one | Other pre-votes |
|---|---|---|---|---|---|
| `d3aff86` | 60 | 10 | 2,224 | 539 | 100 |
| `537cfcc` without the fix, the closest to the code that first failed | 40 | 10 | 1,357 | 365 | 73 |
| `d3aff86` with the fix alone | 300 | 0 | 12,232 | 0 | 21 |

- All 20 failures came two to four terms after an election that an overtaken request had started.
- With the fix, requests are overtaken as often, so the schedule has not merely moved. No election but the transfers
  took place in those 600,000 handovers.
- One of the remaining 21 pre-votes was traced. A follower lost its leader after that had handed over and
  before the successor's vote request arrived. It asked in the old term, and all refused.

So the fix removes the cause. The script meets it in only one seed of six, so
`TestVoteRequestAfterTheWinnersEntriesCausesNoElection` now forces the order, and it is a planted defect.
