# A copy that is adopted after a crash at its first start is refused (open)

- **Found by** a model that tested the fix for [an unstored move id](bug-move-id-announced-before-it-is-stored.md).
- **Symptom.** All hosts moved. One ran on a `cp -a` copy, was killed within 3 ms of listening, and was adopted. A peer then refused it as a
  copy from before the move. No data was lost.
- **Cause.** A directory with a loss derives its move id, and does not store it. `adopt` clears the loss, so the next run draws a random id.
- **Rejected on paper.** Deriving the id after every adoption: two adopted images at one address would pass for each other. No fix was run.
- **Expected to fail.** `TestCopyThatIsAdoptedAfterACrashAnnouncesTheSameMoveID`.
