# A copy that starts before `adopt` hides damage to its last header (open)

- **Found by** the model that fixed [the faults of the seal file](bug-seal-file-faults.md), and confirmed by the test.
- **Symptom.** The header of a copy's last frame is damaged. After a start and then `adopt`, that frame's entries are missing, and no loss is reported.
  With `adopt` first, the damage is reported: `TestAdoptDoesNotHideDamageToTheLastHeader`.
- **Cause.** In a copy, recovery ignores a seal whose frame has no header, because a running host's seal may have been copied after its segments.
- **Rejected on paper.** Counting that seal would report a copy of a running host as damaged.
- **Not tried.** The start could store that it has ignored a seal, and `adopt` could then report damage. That needs a new field on disk.
- **Expected to fail.** `TestStartBeforeAdoptDoesNotHideDamageToTheLastHeader`.
