# A new leader whose disk hung kept its group

Found by a model that checked recorded histories. A leader's disk hung between its vote and its first entry, while one follower
needed entries from that disk. The two healthy hosts committed nothing.

**Cause.** The leader starts a transfer, but a transfer waits for the term's first commit, which needed the disk.

**Fix.** If a transfer ends without that commit, the disk is faulty and a follower could take over, the leader resigns, as it
does after a failed write.

**Cost.** One election, half an election timeout after the stall is detected.

**Test.** `TestLeaderWhoseDiskStallsBeforeItsFirstCommitResigns`.
