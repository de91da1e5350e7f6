# The scheduler's switch to the rules of protocol 7

Five fixes change what `Apply` does: [specs](bugs/spec-with-an-equal-checksum-dropped.md),
[attempts](bugs/attempt-repeats-in-another-history.md), [finishes](bugs/finish-without-an-attempt-ends-a-later-assignment.md),
[deregistrations](bugs/delayed-registration-after-a-deregistration.md) and [the idle clock](bugs/lease-clock-of-an-idle-group-stops.md).
Replicas of 0.5.0 apply the same log during an upgrade, and compare state hashes with the new ones.

| Question | Chosen | Not built, and why |
|---|---|---|
| The switch | One job command, `EnableProtocol7Rules`, once the host's minimum protocol is 7. It includes `EnablePreconditions`, so a cluster that never finalized 0.5.0 needs one entry | A command for each fix has more combinations, and no use for them |
| Who proposes it | Both jobs | With the lease job alone, the first assignment of a restored group can precede the switch, and repeat an attempt |
| Snapshots | Version 3 from that entry on. Until then the bytes are those of 0.5.0 | A version 3 for every group would prevent a rollback |
| Comparing a spec's bytes before the switch | No | It changes no state, but replicas would answer one entry differently |

`TestLogWithoutProtocol7HasTheResultsOfThePreviousRelease` has a checksum that release 0.5.0 computed over the codes, state hashes
and snapshots of 5,000 random commands. It fails if the comparison of specs is not gated.

A renewal's `Apply` took 332 to 436 ns in 0.5.0 and 303 to 375 ns now, in three alternating runs on two cores of an overloaded
machine. So that measurement shows no cost.

## Delayed commands that still take effect

| Command | Attempt | Why it stays |
|---|---|---|
| Any, before the switch | None is possible | A replica of the earlier release applies it, and the others must do the same |
| A registration or submit without a lease clock, from a client of 0.4.0, `remote.Client` or `Group.Propose` | Refuse it with `CodeStaleLeaseClock` | 0.5.0 documents the clock as optional in a session, and those callers do not add one. The late command equals a new one, byte for byte. `TestDelayedCommandWithoutALeaseClockHasNoEffect` is expected to fail |
| A renewal | Give it a lease clock | Released workers send none, and a renewal that is late by under a lease would still count. It revives no worker, and postpones an expiry by one lease at most |

These options were judged on paper, not built.
