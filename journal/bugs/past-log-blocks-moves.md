# A log that was long gone kept a decommission from starting

- **Found by** a model that tested floods. A decommission was refused for lack of space 40 s after one, with 170 MB free on each host and groups of 16 MB.
- **Cause.** A replica's size included the longest log that it had had since its start, so that the size would not change with every snapshot.
  That peak never fell, neither after a flood had outrun the snapshots, nor after the state had shrunk.
- **Fix.** The peak counts only up to the size at which the next snapshot is due. The current log always counts in full.
- **Rejected,** on paper. A peak that decays with time would make the sizes of slowly written groups differ, and each host would report them again and again.
- **Cost.** A host reports again when a flood ends. An idle group still counts with up to 3.25 times its snapshot.
- **Test.** `TestDecommissionNeedsNoSpaceForALogThatIsGone`. The original run was not repeated.
