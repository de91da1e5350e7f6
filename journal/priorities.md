# Priorities and fair shares

## Problem

Three cases, each with 300 groups on one-core hosts that the load generator shares:

| Case | What refused whom |
|---|---|
| 300,000 `ProposeAsync` a second in one group | The loop fell behind, and `Intake` had one counter and one queue for the host. 15 to 34% of the other groups' calls were refused, and the rest waited 400 ms |
| One `remote` client sends 4 KiB commands to one group | Its window aimed for ET/16 in the log that all groups share. The group's quota refused its few other callers as often as the flood |
| Blocking callers offer three times the capacity | Each group stayed within its own limit, while the host held tens of thousands of goroutines. The loop got 19% of the CPU time, and 40 to 99% of the jobs' proposals failed |

## Decision

- One `FairQueue` orders the loop's backlog by group, and a group's backlog by caller. It exists only while calls wait.
- A limit admits a user that holds less than eight times the free room. So the largest is refused first, with no list of users.
- A limit counts only the calls that it has admitted. Otherwise the backlog of the onset leaves no room for anyone. It also
  means that a host without overload keeps no counter for any caller.
- `Intake` limits all waiting proposals of a busy host, not only those before the loop.
- A window that causes most of its host's log aims for ET/128 before the commit. The log has every origin's entries, so
  this also protects the leader from forwarded calls, with no change to the protocol.
