# A recovery beside hosts that are only cut off

The documents admitted it, and a model showed it on separate processes: after `recover --lost 2,3` behind a partition, both sides
commit.

## Cause

The survivor takes the silence of the lost hosts for their loss.

## Why the fault model excludes it

No host can tell these runs apart:

| Run | Hosts 2 and 3 | Host 1 must |
|---|---|---|
| A | Are destroyed | Serve, which is the purpose of `recover` |
| B | Run behind a partition | Not serve |

Host 1 has the same disk and the same command, and receives no message in either run. For hosts 2 and 3, B equals an ordinary failure
of host 1, in which they must serve. A longer wait only needs a longer partition. The part that can be told apart is fixed: [a lost
host without an address](lost-host-without-address.md).

**Test.** `TestLostHostsOfARecoveryStopAndKeepTheirDataOnceTheyReachTheSurvivor` lets both sides commit, and checks what follows
once they meet.
