# A copy that was adopted after a crash at its first start was refused

- **Found by** a model that tested the fix for [an unstored move id](move-id-announced-before-it-is-stored.md).
- **Symptom.** All hosts moved. One ran on a `cp -a` copy, was killed within 3 ms of listening, and was adopted. A peer then refused it as a
  copy from before the move. No data was lost.
- **Cause.** A directory with a loss derived its move id, and did not store it. `adopt` cleared the loss, so the next run drew a random id.
- **Rejected on paper.** Deriving the id after every adoption: two adopted images at one address would pass for each other.
- **Fix.** A copy stores a random move id before its first handshake, like an intact directory, in a batch that leaves its loss pending. A damaged
  directory still derives the id, and `adopt` does not clear damage.
- **Cost.** One synced write in the first `Open` of a moved copy.
- **Tests.** `TestCopyThatIsAdoptedAfterACrashAnnouncesTheSameMoveID`, `TestCopyThatCrashesAfterItsFirstHandshakeRejoinsItsMovedCluster`.
