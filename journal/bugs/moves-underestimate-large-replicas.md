# Moves of a few large groups filled their destination (partly open)

- **Found by:** a model that tested the operator's tools. fd99a5c has it too.
- **Symptom:** Three hosts with volumes of 20 GB had 300 groups, of which 8 held 20 MiB. A new host with 100 MiB was sent up to 7 of those.
  The moves never finished, and the host became full.
- **Cause:** A host listed only its 32 largest replicas, and only from a sixteenth of its own margin, here 64 MiB. The others counted with
  their mean, here under 1 MiB. But it is the destination's margin that must absorb that error.
- **Fix:** A host also lists each replica that exceeds the mean of the remaining ones by a quarter and by 1 MiB, up to 256 in all. It reports
  a listed size again after a change of that much. The encoding and the catalog's rules are unchanged.
- **Cost:** With uneven groups, a host reports more often, and a report can take about 10 KB instead of 1 KB.
- **Tests:** `TestReplicasFarAboveTheMeanAreReported`, `TestReplicasOfEqualSizeKeepAReportSmall`.
- **Open:** Replicas beyond the 256 still count with the mean: `TestHundredsOfLargeReplicasAreNotUnderestimated` is expected to fail.
- **Second fix:** A finished move was charged at its destination's mean size until that host's next report, since a report does not name every
  replica that it covers. A host that has gained replicas is now charged for as many of the groups that half of their voters list as large, and it does
  not: `TestFinishedMoveIsChargedWithTheSizeOfItsGroup`. A group that gains most of its voters between two reports is still charged at the mean.
- **Rejected:** Counting every unlisted replica as the largest of them would block repairs of small groups that fit. A list without a
  limit could exceed the size of a catalog command.
