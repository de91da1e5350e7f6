# A task's attempt repeated after a re-creation, a restore or a recovery

- **Found by:** a model that tested earlier testers' suspects.
- **Symptom:** The group lost a running task, and its ID was submitted with another spec. It got the same attempt, so the first
  run's finish was accepted. A paused watcher took the second assignment for the first, and never ran it.
- **Cause:** The attempt was the assignment's log index, and indexes repeat in another history.
- **Fix:** From `EnableProtocol7Rules` on, it is a stored counter. The first assignment of each term raises it to at least that
  term plus an offset below 2^20 that is a hash of the term. All three operations raise the term to the Unix microseconds,
  which a group's assignments do not outrun. Where a term was ahead of the clock and rises by little, the offsets leave a
  stale finish a chance of about one in a million. The reconciler commits the switch before its first assignment.
- **Cost:** An attempt has up to 8 bytes instead of about 3, and is no longer a log index. It stays below 2^53, for `jq` and
  JavaScript, for more than 10^10 terms.
- **Tests:** `TestAttemptDoesNotRepeatInAnotherHistory`, `TestAttemptRisesAcrossTheFinalization`,
  `TestAttemptRisesInANewHistoryAfterManyTerms`.
- **A regression of the first fix,** found by a model that tested it: each term added its offset to the counter. Above two leader changes a second the
  counter outran the clock, so attempts fell after a re-creation. It now leads its term by at most 2^20. If two histories begin within a second, or a term was ahead of the clock,
  the later one's attempts can still be lower, though not equal.

| Not built | Why |
|---|---|
| The term and the index side by side | A term has 51 bits, and clients hold one number |
| A hash of the term and the index | Unique without any clock, but attempts would no longer rise, which clients can rely on for fencing |
| The term plus the index | A long log's index is worth minutes of the clock, so a re-creation within those can repeat a sum |
| The counter without the offset | Its test fails for terms that differ by 1 |
