# Interrupted starts add segment files (open)

Found by a model that fixed the log. One seed of `TestErrorsAndRestartsKeepWrittenBatches` took 507 s after an added write had shifted its random faults. It passed,
after over 32,768 attempts of `Open` that had left 50 files.

**Cause,** by reading. A start writes the last frame again, into a file that recovery cannot need. Until the progress marker names that write, the earlier ones
may be needed, so a start that ends between the two takes another file. A start that completes makes them spares.

**Tried.** Nothing was built. The files of rewrites after the marker's could be reused, but most of those starts never reach the marker, and overlapping frames are rewritten in pairs.

**The test.** With faults in 3% of the operations, each file makes a complete `Open` rarer, so the loop had no useful bound. After 2,000 consecutive failures, the next start now has no
faults. Its seeds and assertions are unchanged.

**Expected failure.** `TestInterruptedStartsReuseFiles` fails 50 starts at the rename of the progress marker, and counts the files.
