# A late message undoes the notice of a removal (open)

Found by the simulator: `TestRemovalDecidesEveryCallPromptly/follower` fails in seed 4 with `rand.NewPCG(seed, 14)` at ba61a2b. A removed
follower's call ended after 1.03 ET instead of at once. Its result was right.

**Cause.** The replica was marked as removed, and followed the leader again 70 µs later. The leader had sent nothing after the notice,
so an earlier message on another lane cleared the mark. The replica learned of its removal again from its own query, after 1 ET.

**Why it is open.** No fix has been tried. The same message must clear the mark when the same leader adds the host again, and
`MayHaveRejoined`, which guards the deletion of a replica, relies on the mark being cleared before any append. A fix must therefore drop
the messages that were sent before the notice, which may come from another host than the leader.

**Test.** `TestLateAppendDoesNotUndoTheNoticeOfARemoval`, expected to fail.
