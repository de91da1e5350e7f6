# A compaction that did not fit was repeated for ever

- **Found by** the model that found [the table that stayed open](failed-table-stays-open.md), in the same run.
- **Symptom.** With that leak fixed, a host with 140 MiB of state on 500 MiB still refused almost every command after a burst of overwrites,
  and destroying half of its groups freed nothing. 183 and 309 compactions failed in the two runs.
- **Cause.** Files had 32 MiB, and level 0 was divided into parts of 64 MiB, on a volume of any size. One compaction then took most of a small
  database. It frees its inputs only at its end, so each attempt filled the volume, failed and started again.
- **Fix.** `Open` limits a file to 1/256 of the volume, with at least 2 MiB, and divides level 0 accordingly. In the test, the largest
  compaction falls from 56 to 19 MB. Volumes of 8 GiB or more are not affected.
- **Rejected on paper.** A backoff alone saves the futile writes, but the compaction that would free the space still never fits.
- **Cost.** Up to about 256 files on a small volume.
- **Result.** With one host, both original cases now recover. With three hosts, the burst still left two of them full for the 45 s that were
  observed, with 153 and 196 MiB of log, and up to 2,443 failed writes of tables. That had [two further causes](burst-keeps-a-majority-full.md).
- **What remains.** Existing files keep their size until they are compacted.
- **Test.** `TestCompactionsOfOverwrittenValuesStaySmallerThanAnEighthOfTheVolume`.
