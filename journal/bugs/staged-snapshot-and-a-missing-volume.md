# A start without the data directory discarded a staged snapshot

`TestStateMachineSeeds` found it in 1 of 4,000 seeds. A host had acknowledged a staged snapshot, and crashed before its database committed it.
It then started once with an empty data directory, and the database on another volume. That log named no snapshot, so the start discarded the
staged one. With its own directory back, the replica had to fetch the state again, although no disk had lost anything.

| Option | Result |
|---|---|
| Excuse it in the checker | Rejected: a start of all hosts without their volumes must cost nothing |
| Discard only when the log is not empty | Rejected: a rebuild that crashes leaves an empty log, and its next attempt needs the space at once |
| **A replica without a term discards them once it knows a leader** | Chosen. From then on the replica replaces the unmounted one anyway |
