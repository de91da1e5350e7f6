# The advice for a restore's lost voter stopped healthy groups

- **Found by:** a model that tested the [stored witnesses](restart-forgets-restore-witnesses.md).
- **Symptom:** Two of three hosts had started empty, and then on new restores. The cluster was healthy. They returned to their first
  directories, as the status had said, and every group stopped.
- **Cause:** The advice was unconditional. If no peer has met the voter's first restore, the new one keeps its votes, and the other
  directory has none.
- **Fix:** The host stays on the new restore, unless the catalog lacks a majority and its groups commit without it.
- **Test:** `TestNewRestoreOfALostVoterEndsTheWaitOfARestore` checks the text, and follows it where the return is needed. The case that
  stays was the control case on real processes, which passed in 3 of 3 runs.
