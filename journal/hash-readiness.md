# Readiness waits for the hash verdict

## Problem

`WaitReady` passed after a read barrier, before the comparison of a restored state. With a faulty `Restore`, a rolling restart
made two of three replicas wrong, and the correct one then halted as the minority.

## Options

A replica must not wait for ever for voters that compute no hash, as while a hasher is rolled out.

| Option | Result |
|---|---|
| Ready if no voter objects within a timeout | Rejected. A slow voter's silence is no evidence |
| Every replica answers a check, with zero if it has no hasher, and a leader without one appends the check on request | Chosen |
| The same timeout, only until `FinalizeUpgrade` | Kept beside it: the previous release sends no zero. It is 10 election timeouts, and only without an objection |

A new replica needs the verdict too, because its replay runs the new `Apply`. So a new group with a hasher appends one check.

## Wrong guess

The only member of a group appends no check, so the first version never became ready on a single host. No test of the library
had a hasher on one host; the command's tests found it.
