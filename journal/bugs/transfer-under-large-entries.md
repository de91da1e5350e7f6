# Transfers timed out under large entries

Found by a model that tested the core. With entries above 256 KiB, 6 of 8 transfers timed out, and each held all proposals for
half an election timeout.

**Cause.** `TimeoutNow` took the data lane and overtook the entries on the bulk lane, so the target ignored it. Also, new
proposals kept the target's window full, so the last entry was never sent.

**Fix.** `TimeoutNow` takes the lane of the appends in flight. Proposals are held once the target has the entries that were
committed at the previous tick, even if later ones are not sent yet.

**Cost.** Proposals are held slightly earlier, within the same deadline.

**Test.** `TestTransfersSucceedUnderALoadOfLargeEntries`.
