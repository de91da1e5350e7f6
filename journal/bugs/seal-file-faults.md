# Faults of the seal file stopped a host, or hid damage

A model that reviewed [the seals](damage-that-resembles-a-torn-tail.md) suspected these, and tests with injected faults confirmed them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A bad sector in `seal` failed every start | Its read error was returned | It counts as an invalid seal. A failed write replaces the file before the next frame | `TestSealFileWithABadSectorIsReplaced` |
| A start failed without free space or a reserve | Every start created the file again | A start reuses it. If it is missing and cannot be created, only writes fail, until it can | `TestOpenNeedsNoSpaceForTheSealFile` |
| After a deletion of `seal`, no frame was sealed | The open file was unlinked | The check of each second makes the next write replace it | `TestDeletedSealFileIsCreatedAgain` |
| A moved directory lost its damaged last frame without a report | Recovery ignored a copy's seals, and `adopt` deleted them | They count if the copy has the frame's header. `adopt` moves the seal into the marker | `TestAdoptDoesNotHideDamageToTheLastFrame` |
| Damage to a retried frame brought back the failed write | A seal named only the frame number | It names the segment too | `TestSealFileWithABadSectorIsReplaced` |
| A failed seal of a segment's first frame leaked its file | Nothing released it | It is deleted once the seal file is replaced | `TestFailedSealsLeakNoFileAndCauseNoLoss` |

A seal that is left over from before a rollback is harmless, because frame numbers only grow under one seed:
`TestSealFromBeforeARollbackIsNoLoss`.

**Cost.** A failed write of a seal now fails its batch once. The first start after an upgrade needs 8 KiB, which the reserve supplies.
