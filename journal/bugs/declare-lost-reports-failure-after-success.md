# `DeclareHostLost` failed after it had taken effect

Found by a model that ran the integration tests on loaded cores. `TestFillWaitsForAnEmptyHostUntilItIsDeclaredLost` failed in 17 of
1,315 runs with "host 3 is running", although the declaration had committed.

**Cause.** The call looked for the state "lost". A host that waits with an empty directory registers as soon as it is declared lost,
and could be active again before the call's next answer. The call then probed the new directory.

**Fix.** The call also succeeds if the record has a new exclusion that covers the directory which it has declared. This costs nothing.

**Test.** That test shows it only by chance. There is no deterministic one.
