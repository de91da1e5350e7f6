# Leader changes when a wiped host is rebuilt

## Problem

`faults/wipe.json` reported about 133 leader changes, against a target of no election. A temporary log line in
`becomeLeader` recorded each winner, and whether a `TimeoutNow` had started its campaign. Of 132 in one run:

| Count | When | What |
|---|---|---|
| 60 | At the kill | Elections in the groups that the host led |
| 7 | While it was down | Handovers among the survivors, which had won 72 to 78 groups each |
| 60 | After its return | Handovers to it |
| 5 | After its return | Handovers among the survivors |

So the rebuild deposed no leader, and 12 handovers were needless. A second burst of 60 elections at first looked like the
end of the 1 GiB restore, but it moved with the length of the run: it is the fleet stopping its hosts, after the count.

## Changes

"Needless" counts handovers beyond the two sets of 60. The simulator ran 300 groups with six seeds. The changes are
cumulative.

| Change | Needless, simulator | Needless, processes |
|---|---|---|
| None | 8, 13, 11, 8, 31, 9 | 12 |
| A group does not balance for 10 ET after a member fails, or while one is rebuilt | 3, 9, 3, 3, 19, 4 | |
| A host does not hand over below the mean | 0 in all | 8 |
| Nor to a host that is at the mean | | 0, 0, 0 |

- Without the mean, a survivor with few leaders gave some away as well, and later got others back.
- The last row showed only under load: the rebuilt host was often late for a moment, so another follower was chosen.
- The mean alone would stop all balancing beside a host whose leaderships are pinned. So it applies only for one ET after
  the highest count or the number of hosts has changed. With the highest count alone, it did not apply at the host's return.
- The wait for a rebuild had no limit at first, so one that was stuck stopped the balancing of all its groups. It now ends
  10 ET after the leader has seen the new replica id. A limit on the time without progress was not built: it would not end
  the wait for a rebuild that advances but never catches up. A longer rebuild may therefore cause some needless handovers.
- Counts are a tick old, so a last transfer can still overshoot: a run just before the three above had 2.

The three runs had 123, 120 and 120 leader changes, on a busy machine. The three extra ones were elections in the second
of the kill. Not handing leaders back would reach 60, but would leave a fifth of the cluster without leaders after every
restart.
