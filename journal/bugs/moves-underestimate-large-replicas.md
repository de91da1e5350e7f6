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
- **Second fix:** A finished move was charged at its destination's mean size until that host's next report, since a report does not name every
  replica that it covers. A host that has gained replicas is now charged for as many of the groups that half of their voters list as large, and it does
  not: `TestFinishedMoveIsChargedWithTheSizeOfItsGroup`. A group that gains most of its voters between two reports is still charged at the mean.
- **Third fix:** Replicas beyond the 256 still counted with the mean. The list now has up to 8,192, and if it is full, the rest count as the largest of
  them, so its bound causes no underestimate. Earlier releases read a list of any length, so this needs no finalization.
  `TestHundredsOfLargeReplicasAreNotUnderestimated`, `TestFullListOfSizesUnderestimatesNoReplica`.
- **Its cost:** A report can take about 300 KB, at most every 2 ET. All reports together list each replica at most once. Beyond 8,192 large
  replicas on one host, a move of a small group needs the space of a large one.
- **Rejected:** Counting every unlisted replica as the largest beyond only 256 would block repairs of small groups that fit. Classes of sizes with lists of ids
  would take a sixth of the bytes, but need a new field, and so a finalization.
