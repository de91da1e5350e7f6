# A replica that is down during a reader's activity keeps no log for it

Suspected by a model that read the code, and confirmed by `TestReplicaThatWasDownDuringAReadKeepsItsLog`. A reader that resumes on
that replica gets `ErrCompacted` within its retention. The replicas that were up serve it.

**Cause.** `trackReaders` announces a reader only while it is active, and nobody repeats the notice for a member that returns.

## Designs

- Repeating the notice for `ChangeStreamRetention` doubles the time for which the others keep their log, because it carries no age.
- If each new leader repeats it, leader changes renew the retention forever.
- A notice with the reader's age avoids both, but changes the peer protocol. That is the fix:
  [a replica that is about to compact asks its group](../compaction-index.md).
