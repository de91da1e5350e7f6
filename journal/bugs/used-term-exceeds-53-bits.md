# A large `--used-term` gave attempts of over 53 bits

Found on real processes by a model that tested upgrades.

**Symptom.** After `restore-group --used-term 100000000000000000`, the scheduler's attempts have 57 bits. A client that parses them as a float64 cannot finish its tasks.

**Cause.** Attempts [begin at the term](attempt-repeats-in-another-history.md), and the commands accepted any term up to 2^62. Terms never fall again.

**Fix.** `recover`, `restore` and `restore-group` refuse a used term above 2^52, which leaves over a century of the clock. `--allow-large-term` overrides that.

**Rejected.** Accepting a large term if the data has one needs no flag. But a backup from before the first large term has none, and could then not be restored above the tokens in use.

**Test.** `TestUsedTermAbove52BitsNeedsAllowLargeTerm`.
