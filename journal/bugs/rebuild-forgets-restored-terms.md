# A rebuilt catalog forgot the terms of a restored group (narrowed)

Found by a model that listed the ways in which fencing tokens can go back.

**Symptom.** `restore-group --used-term` gives a group terms ahead of the clock. Its hosts and those of the catalog are lost. After
`catalog rebuild`, `groups create` gives the same id terms from the clock, so a receiver of fencing tokens refuses the new jobs.

**Cause.** Only the group's record and its replicas had the term.

**Fix.** Before it creates a group whose first term is ahead of the clock, `restore-group` stores that term as `RestoredTermBound`, and
surveys all hosts. Every message between agents carries it. A rebuild hears from every survivor, and makes it the
[`TermBound`](later-group-lowers-terms.md).

| Option | Result |
|---|---|
| Raise `TermBound` at the restore | Built and removed earlier. It gave other groups terms ahead of the clock, which a host that was down could not know. The new bound does nothing until a rebuild |
| Wait for every host | Rejected on paper. One host that is down would block the restore |

The first version repeated its exchange with the catalog without a delay while it waited for a host, and never ended in simulated time.

**Cost.** Such a restore waits up to one election timeout for a silent host. About 70 bytes in the registry and in each message between
agents afterwards. Release 0.5.0 ignores the bound.

**What remains.** No survivor has had a message from a host that knew the bound.

**Tests.** `TestSuccessorOfAForgottenGroupExceedsTheUsedTermThatASurvivorHasReceived`.
Expected to fail: `TestSuccessorOfAForgottenGroupExceedsTheUsedTermOfItsRestore`.
