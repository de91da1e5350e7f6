# A transfer of leadership trusted the state of its replica

- **Found by:** a model that tested control calls on real processes.
- **Symptoms:** On a leader that was cut off and had been deposed, `TransferLeadership` to itself returned nil. On a lagging replica, a transfer to
  a new voter failed with `ErrInvalidChange`. On a removed replica, it timed out as `Unknown`.
- **Cause:** The call took the replica's role and membership for the group's, and ignored its removal.
- **Fix:** A leader confirms its own pin with a read, as a follower does. A target is refused only if it is no voter after a read barrier. A
  removal ends transfers with `ErrRemoved`.
- **Cost:** One round trip for those two answers. Without a majority, both time out.
- **Tests:** `TestDeposedLeaderCompletesNoTransferToItself`, `TestLaggingReplicaTransfersToANewVoter`, `TestTransferOnARemovedReplicaFailsPromptly`.
