# One unreadable snapshot makes `recover` refuse all groups (open)

- **Found by** a model that flipped bits in a sole voter's log.
- **Symptom.** The record of a group's second snapshot was damaged, so the log named the first, whose file was deleted. `recover` failed with
  "no survivor has a readable snapshot", and the intact groups and the catalog stayed down.
- **Cause.** `PlanRecovery` returns at the first group's error.
- **Considered, not built.** Keeping that replica and promoting the others. The plan has no way to report a group that it leaves out, so `recover`
  would succeed without it. The refusal changes nothing on disk, and the README gives a workaround.
- **Test.** Expected to fail: `TestUnreadableSnapshotDoesNotBlockTheRecoveryOfOtherGroups`.
