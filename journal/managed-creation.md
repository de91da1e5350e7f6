# Creating many managed groups

## Problem

256 callers took 29 to 31 s to create 30,000 managed groups on five hosts, and 1.2 s for 3,000. Only a plan chose the voters of a new group.
A plan reads every group, and the next one waits 15 µs for each, so that planning takes a fifth of the leader's time. Each round of 256
requests therefore waited for a time that grew with the catalog. The copy of the records had the same form, at 2 µs for each group.

## Options

Figures marked "busy" are single runs on four cores of a loaded machine, where the earlier code took 40 and 46 s.

| Option | Result |
|---|---|
| Plan for future groups too, and keep their voters in reserve | Not built. A plan fills one voter set after another, so a partly used reserve is unbalanced |
| The last plan leaves an assigner: the hosts' loads in a small cluster, the voter sets and their shares in a large one. The job copies only changed records | 28 s (busy). Plans still ran, for 16% of the leader's CPU time |
| A group that the assigner has placed no longer outdates the plan, and the index by host skips known hosts | 25.5 s (busy), and planning takes 7%. On six quiet cores: **9.2, 9.9 and 10.7 s**, against 31.5, 29.0 and 28.8 |

Beside two other cases on the same disk, the final code took 9.9, 11.0 and 11.8 s, against 33.7, 29.5 and 31.5 for 0.4.0. So the target of 10 s is
met in three of six runs.

No round now waits for a plan, and the six cores are 72% busy. In the busy run, the leader's event loop takes 19% of its CPU time, the agent without
planning 14%, the catalog's `Apply` 13%, half of that for JSON, and the garbage collector 13%.

A large cluster with fewer than four groups for each host still plans each round, because further groups change its voter sets.

## Wrong guess

*A new group can take the voter set with the fewest groups for its shares.* Where voter sets leave hosts over, a plan also exchanges quotas to even
out those hosts. So the next plan moved 2 to 6% of the groups after each doubling. The assigner now divides each batch with the plan's own
`setQuotas`. Batches of 256 then needed no move in any of seven layouts, and single requests up to 1%.
