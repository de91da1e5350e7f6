# A small restore is refused while Pebble's reserve is depleted

- **Found by** a model that worked on [the restore's space budget](log-of-other-groups-blocks-a-restore.md).
- **Symptom.** With 8 MiB of another group in Pebble's log, 6 MiB free and no reserve, a restore of 1 MiB fails with `ENOSPC`.
- **Cause.** `Restore` requires space for a flush of the whole log, in free space or in the reserve.
- **Rejected on paper.** Any batch of the restore can start that flush, which cannot fit. Pebble would then fill the volume with each attempt, and the
  next failed write of its log would end the process for all groups. The refusal stops one replica.
- **Fix.** That objection ended with restores by ingestion, which write no batch. If the flush does not fit in any case, a restore may take
  half of the free space, and a tiny state and a label are ingested too.
- **Tests.** `TestSmallRestoreSucceedsWithoutAReserve`, `TestTinyRestoreAndItsLabelNeedNoFlushThatDoesNotFit`.
