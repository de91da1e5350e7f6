# Terms go back after a restore whose clock was ahead

The journal admitted it, and a model showed it on separate processes, for `restore` and `recover`.

## Cause

Only the clock orders two runs that share no state.

## Evidence in the data

`recover` compared the clock only with the terms of the group that it promoted. If a survivor had that group from before the first
recovery, the terms of another group could still show that the clock had been ahead. Without `--used-term`, a promotion now exceeds every term
in the reports, and is refused if one is over a minute ahead of the clock. `restore` already checks every group of its backups.

**Cost.** One group with such terms makes the recovery of any other need `--used-term`.

**Tests.** `TestRecoveryRefusesAClockThatIsBehindTheTermsOfAnotherGroup`, `TestRecoveryExceedsTheTermsOfAnotherGroupWithinTheClockSkew`.

## No evidence in the data

In run A, a backup is restored for the first time, and the command must choose some term T. In run B, the same backup was restored
before on another machine, whose clock was so far ahead that it used T + 1. The second machine has the same file, clock and arguments
in both runs, so it chooses T, or is refused in both. The backup may be read-only or a copy, so the first run cannot mark it. Only the
operator can supply the difference.

So `recover`, `restore` and `restore-group` refuse without `--used-term` or `--trust-clock`. The clock stays a lower bound with both.
Requiring `--used-term` alone was rejected: most clusters give no token to an outside system, and their operators would pass 1, which
also turns off the check against the backup's time. A plan without `--confirm` needs neither, because it chooses no term.

**Tests.** `TestSecondRestoreHasHigherTermsThanOneWhoseClockWasAhead`, `TestRecoveryRequiresATermBound`, `TestRestoreGroupRequiresATermBound`.
