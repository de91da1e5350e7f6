# A group that was created after a restore or a recovery had terms below `--used-term`

Found on real processes by two models, which tested the operator's tools and suspected causes.

**Symptom.** A group's terms are ahead of the clock. The cluster is restored or recovered with the right `--used-term`, from data that
lacks the group or its last terms. `groups create` or `accept-loss` then gives it lower terms, so a receiver of fencing tokens refuses the new jobs.

**Cause.** `--used-term` reached only the groups that the command itself stored, and the ids that a backup lists as omitted. Every other
creation took its first term from the clock.

**Fix.** Both commands store their term in the registry, as `TermBound`. Every message between agents carries it, and every enrollment offers it as
the group's least term. A host enrolls only after an answer of the catalog, so it has the bound of the host that began that catalog. All ways
to create a group end in enrollments: `InitialVoters`, `groups create`, `restore-group` and `accept-loss`.

| Option | Result |
|---|---|
| A field of the catalog's state | Rejected on paper. It would do nothing until a finalization, and a rebuild without a copy would lose it |
| A constant bound | A group that was created under the bound, and that a rebuilt catalog has forgotten, would repeat its terms. So the bound advances with the clock, from the first start |
| `restore-group` raises the bound too | Built and removed. Its term is in the group's record already. In a test, a host had heard no message five seconds later, so the bound only gave other groups terms ahead of the clock that this host's rebuilt catalog could not know |

**Cost.** About 60 bytes in the registry and in each message between agents, only in a cluster that was restored or recovered.
No catalog command changes. Release 0.5.0 ignores the bound, so a group whose initial voters all run it still begins at the clock.

**A rollback of the release.** Release 0.5.0 rewrites the registry without the bound, but keeps the catalog's membership with its term. `recover` gives that the
used term if it recovers the catalog, and the first catalog of a restored cluster now begins at the bound. Each enrollment also offers that term, while it is ahead
of the clock. It does not advance, so it [cannot become a permanent lead](backup-omits-destroyed-terms.md). A rebuilt catalog still begins at term 1, because `recover` takes a jump for a recovery.
The bound is still lost if `recover` has left the catalog alone, or the catalog has been rebuilt since.

**Tests.** `test/integration/term_bound_test.go`.
