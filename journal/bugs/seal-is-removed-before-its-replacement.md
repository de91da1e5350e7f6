# The seal file was removed before its replacement was durable

- **Found by:** a model that read the log's code.
- **Symptom:** Only in a test. After a failed write to `seal`, a power loss during its replacement left no seal. Damage to a last frame without a copy then looked like a torn write.
- **Cause:** `replaceSealFile` removed the file, and then created it again.
- **Fix:** It writes `seal.tmp`, and renames that.
- **Cost:** A replacement takes one more sync of the directory, and 8 KiB for a moment, which the reserve supplies.
- **Test:** `TestSealSurvivesAPowerLossAtEveryStepOfItsReplacement`.
