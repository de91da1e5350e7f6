# A start took minutes after the newest segments were lost

- **Found by:** a model's checker of random storage faults, on real processes at 9adf35c8, on a busy machine.
- **Symptom:** Four segment files of a host with `pebblestore` were removed, one was truncated, and one had a flipped byte. The next process logged nothing for 40 s,
  did not exit, and did not listen. No stack was taken, and eight further runs passed.
- **Reproduction:** Copies of a log of 400 MB with random entries were opened under a watchdog. Damage to random files cost at most 4.5 s in 150 starts. Without the newest
  two or three segments, 4 of 4 processes exceeded 40 s, all in `findHeaderlessBodies`. Whether the original run had lost its newest segments is unknown.
- **Cause:** The search for [records behind damaged headers](sole-voter-loses-entries-after-two-damaged-frames.md) could skip one block for each missing frame, which is a whole
  file once a segment is missing. It tried every offset, at the cost of a checksum of up to a segment. For the last frames it did so in every file, for every missing segment number, twice.
- **Fix:** It omits a file whose valid first header names another segment. Beyond two blocks from the last valid record, it tries only the offsets at which a frame can start.
  The same starts take 1 to 6 s on a busy machine.
- **Cost:** None without damage.
- **Tests:** `TestRecoveryWithoutTheNewestSegmentsReadsTheLogOnlyAFewTimes`, and `TestSoleVoterKeepsAnEntryAfterEmptyFramesWithDamagedHeaders` for what the search must still find.
- **Checked, and left:** The scan for the quarantine's manifest also tries every offset of invalid bytes, but only for records of up to 512 KiB. With entries that are arrays of 32-bit
  integers below 500,000, which often resemble such records, a start took at most 4 s.
