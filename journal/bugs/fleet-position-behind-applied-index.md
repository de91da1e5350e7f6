# The fleet reported a divergence of its own running hash

- **Found by** a model, in a fleet run on separate machines.
- **Symptom.** P2 failed. After a SIGKILL under overload, one replica's running hash of the hottest group lacked 326 requests.
- **Cause.** The harness, not the library. `bench/fleet-host` stored its position (the running hash and the scheduler's command count)
  once for each call of `Store.ApplyBatch`, as a last change. Since `pebblestore` bounds its batches, a flush can contain only the first
  batches of a call. The replica then resumed at the right index with an old position, and so also with a wrong state of its scheduler.
  A write of an object takes 3,218 bytes of a batch, so the 326th is the one that reaches 1 MiB.
- **Evidence.** A call that fails after its first batch leaves a position 326 entries behind the applied index, and objects that equal
  those of a machine in memory at that index. The runs below had three hosts and one group of 100 objects, with 19,000 writes a second.
  One follower was killed every 2.7 s, for 2 s. Temporary code logged both indexes at each start, and a checksum of all objects at every
  500th index. XOR merges each write into its object, so a skipped or repeated entry would change all later checksums.

  | | Runs that failed P2 | Starts with an old position | Starts whose newest object was not at the applied index | Checksums that differed between replicas |
  |---|---|---|---|---|
  | Before | 2 of 2 | 11 of 18, by 327 to 983 entries | 0 | 0 of 8,397 |
  | After | 0 of 3 | 0 of 27 | 0 | 0 of 12,440 |

- **Fix.** Each change ends with the position after its entry, and `applyChange` stores both. The stored format and the checker are unchanged.
- **Cost.** Microseconds for each entry, in three alternating runs: 4.0 to 4.5 became 4.2 to 4.6 in calls of one entry, 3.3 to 3.9 became
  4.1 to 4.5 in calls of 8, and 6.6 to 6.9 became 8.0 to 8.5 in calls of 1,000.
- **Elsewhere.** Nothing else in the repository wraps `Store.ApplyBatch`. In 0.5.0 a call was one batch, and the manual did not say
  otherwise, so another program may have the same mistake. `docs/state-machines.md` now states the rule.
- **Test.** `TestReplicaResumesAfterAPartlyStoredCall`.
