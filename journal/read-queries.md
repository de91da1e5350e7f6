# Reads in one round trip

## Problem

A read on a follower took four message delays: the request, the leader's heartbeats, their responses, and the answer. A write takes
three. Each group had its own round, so one read cost ten messages among five voters, and each of those touched a whole replica.

## Options

| Option | Delays on a follower | State between hosts | Result |
|---|---|---|---|
| The leader's round for each group | 4 | None | Kept as the fallback |
| Support sets, withdrawals and one probe, as [modelled](model-host-liveness.md) | 3 | A set for each pair of hosts, on which safety depends: 23 rules | Not built |
| The reading host asks the voters itself, in one query for all groups | 2 | None: 10 rules | Chosen |

The support sets were meant to remove the work for each group and voter. They do not: the leader must still look up each voter of each
group that is read. A check in a query is about 13 bytes and one lookup on its recipient, which is the same order of work.

The wrong guess behind both four and three delays was that the confirmation must follow the leader's choice of the index. Both must only
follow the arrival of the read. A rival that has committed before that was elected by a majority that had left the term by then.

## Rules

[query.pml](../spec/query.pml) finds a violation without any one of these, and each has a planted defect that the simulator catches.

| Rule | Switch |
|---|---|
| A voter confirms only its current term, | `NO_TERM_CHECK` |
| and only under the replica id that the membership lists | `NO_ID_CHECK` |
| The leader answers only in the requester's membership. An outdated one can have a majority that missed the election | `NO_MEMBERSHIP_CHECK` |
| The requester counts itself only as a voter, | `NO_VOTER_CHECK` |
| each host once, | `NO_DUPLICATE_CHECK` |
| and only answers to a query that followed the read | `NO_NEW_QUERY` |
| The leader answers only after its first commit, | `NO_FIRST_ENTRY_WAIT` |
| with an index that covers what an origin may have committed | `NO_EXPOSED_WAIT` |
| That index is no commit index, | `NO_COMMIT_WAIT` |
| and the first commit of a later term replaces it, because that log may be shorter | `NO_LIMIT_IN_LATER_TERM` |

The fallback stays for more than upgrades. A follower may reach only its leader, a young term has no commit yet, and only the
leader's round delays a handover, without which a storm of step-downs could starve reads.

A read of a busy group waits for the entries that were in flight at the leader. The leader then sends that host its commit reports at
once, instead of waiting up to ET/200 for another message.

A query now goes to the fewest voters first: see [holds at a light load](light-load.md).

## Results

One run each, on four cores of a busy machine.

| | Before | After |
|---|--:|--:|
| A lone read on a follower, with its leader 30 ms away and the nearest majority too, ms | 61 | 31.0 |
| Nine hosts, 3,000 groups, 8,000 writes and 24,000 reads a second: p50 of a read / of a write, ms | 25.1 / 17.8 | 9.7 / 10.6 |
| The same, p99 | 88 / 69 | 56 / 54 |

The last two rows also include the sleep of idle groups and changes of the commit path.
