# What the commands check before they report success

## Unknown hosts

`members remove 99`, for a host that never existed, exited with code 0, because `Group.RemoveMember` is idempotent. Runbooks
depend on that: an operator repeats a step after an interruption.

| Option | Result |
|---|---|
| Fail if the host is not a member | Not built: a repeated step would fail |
| Fail if no listed host has it as a member or in its address book | Chosen. A removed host stays in the address books until the restart with new `--peers`. After that a repetition is refused, since nothing stored tells a retired id from a mistyped one |

## Drain on the status page

The page called `Host.Drain` alone. It now shares the command's sequence of check, drain, check and undo. Moving that sequence
into `api/drain` was rejected: callers of the endpoint would start to fail, and during an upgrade a new command would drain an
old host without any check.

A drained host leads nothing, so its replicas never see that another follower has died. `Stats.ConnectedPeers` cannot tell
either, because connections are dialed on demand. The status of a drained host therefore runs `CheckSafeToStop`. That finds the
failure that makes the host necessary, but not the first of five voters, which only the leaders report. Running the check on
every host was rejected: it always fails for a group of one or two voters.

## Listed groups

`--group` sent one request for each group and waited for it. It now sends one request to each host. Replacing a host in 513
groups of three voters, with four processes on loopback of a shared machine, took 205 s before and 0.48 s after (one run each).

## Edited reports

A report whose `condition` was missing or misspelled counted as a damaged directory, so `recover` planned to promote groups that
had a majority. The command now refuses such a report. A report takes about 730 bytes for each group of three voters, which
makes the limit of 128 MiB about 180,000 groups on one host, and fewer if the logs span many terms.
