# `members replace` by a voter is admitted during another change (open)

- **Found by** a model that tested the fix for [that command without the catalog](bug-replace-by-a-voter-without-catalog.md).
- **Symptom.** With the catalog down and voters 5, 6 and 7, `members replace 6 1` ran during the last step of `members replace 5 1`.
  It exited with 0, and left two voters.
- **Cause.** The check is skipped during any change of members, and reads a local status that is not atomic with the change.
- **Rejected on paper.** Refusing during every change would also refuse the repetition of a replacement in progress, since `Status` does not
  say which voter is leaving. A fix needs that, and a change that is fenced by the membership's index. No fix was run.
- **Expected to fail.** `TestReplacementByAVoterIsRefusedDuringAnotherChangeWithoutTheCatalog` shows the skipped check. It stops the majority to
  keep the first change uncommitted, so the admitted command times out there.
