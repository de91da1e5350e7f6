# A copy that started before `adopt` hid damage to its last header

- **Found by** the model that fixed [the faults of the seal file](seal-file-faults.md), and confirmed by the test.
- **Symptom.** The header of a copy's last frame was damaged. After a start and then `adopt`, the replica voted without that frame's entries.
  With `adopt` first, the damage was reported.
- **Cause.** In a copy, recovery ignored a seal whose frame has no header, because a running host's seal may have been copied after its segments.
- **Fix.** Either way the copy lacks an acknowledged frame, so it must not get its votes back. It still counts as a copy, but its replicas forget their
  previous ids. Until that is durable, the metadata holds the loss as damage, which `adopt` does not clear. No field was added on disk.
- **Cost.** Such a copy of a running host cannot be adopted after a start, as it could not before one. The manual allows only copies of stopped hosts.
- **Rejected on paper.** Reporting damage at once: the copy would get no directory id and history id of its own. A flag in the metadata: the
  log cannot tell when the replicas have rejoined, so the flag would also spoil a later move.
- **Tests.** `TestStartBeforeAdoptDoesNotHideDamageToTheLastHeader`, `TestAdoptionAfterAStartGivesAnIncompleteCopyNoVote`.
