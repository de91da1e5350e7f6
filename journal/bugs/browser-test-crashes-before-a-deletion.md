# A browser test cut the power before a deletion was durable

- **Found by** CI: `TestSurvivorHasNoCardForGroupThatItHasLeft` timed out once, before it opened its page.
- **Cause.** The test needs a host that has deleted a replica. It waited for `StoredGroups`, which omits a group as soon as its deletion begins,
  and then cut the power. The replica was still on the disk, which is correct. With 30 ms for each disk operation, 2 of 2 runs failed at 7ceb638.
- **Fix.** The test closes that host instead. With the same delay, 4 of 4 runs pass. Its assertions are unchanged.
