# Terms go back after a restore whose clock was ahead

The journal admitted it, and a model showed it on separate processes, for `restore` and `recover`.

## Cause

Only the clock orders two runs that share no state.

## The part that is fixed

`recover` compared the clock only with the terms of the group that it promoted. If a survivor had that group from before the first
recovery, the terms of another group could still show that the clock had been ahead. Without `--used-term`, a promotion now exceeds every term
in the reports, and is refused if one is over a minute ahead of the clock. `restore` already checks every group of its backups.

**Cost.** One group with such terms makes the recovery of any other need `--used-term`.

**Tests.** `TestRecoveryRefusesAClockThatIsBehindTheTermsOfAnotherGroup`, `TestRecoveryExceedsTheTermsOfAnotherGroupWithinTheClockSkew`.

## Why the rest is open

In run A, a backup is restored for the first time, and the command must choose some term T. In run B, the same backup was restored
before on another machine, whose clock was so far ahead that it used T + 1. The second machine has the same file, clock and arguments
in both runs, so it chooses T, or is refused in both. The backup may be read-only or a copy, so the first run cannot mark it. Only the
operator can supply the difference, with `--used-term`.

**Test.** `TestSecondRestoreHasHigherTermsThanOneWhoseClockWasAhead`, which is expected to fail.
