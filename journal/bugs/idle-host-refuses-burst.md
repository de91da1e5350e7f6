# After one slow sync, an idle host refused most of a burst

- **Found by:** a model that tested the limit for queued commits on real processes. It was a regression of [that limit](../commit-queue.md), in no release.
- **Symptom:** One proposal met a sync of 500 ms. After 1.6 s without a call, about 2,875 of 3,000 proposals of 1 KiB ended with `ErrOverloaded`.
- **Cause:** The last commits described the host for 2 ET, even with nothing in flight. One late sample thus counted as a lasting queue, at a rate near zero.
- **Fix:** A period without commits that ends with no bytes in flight clears `commitQueue.isLate`. A period with commits does not, because a
  limited host can commit all its bytes in one batch.
- **Cost:** One comparison for each period.
- **Limit:** By reading, a proposal that stays in flight, such as one in a group without a majority, still keeps the sample valid for 2 ET.
- **Test:** `TestIdleHostAdmitsABurstAfterOneSlowSync`. A first version, which stalled the disks and had no earlier commits, did not show the bug.
