# A late message undid the notice of a removal

Found by the simulator: `TestRemovalDecidesEveryCallPromptly/follower` fails in seed 4 with `rand.NewPCG(seed, 14)` at ba61a2b. A removed
follower's call ended after 1.03 ET instead of at once. Its result was right.

**Cause.** The replica was marked as removed, and followed the leader again 70 µs later. The leader had sent nothing after the notice,
so an earlier message on another lane cleared the mark. The replica learned of its removal again from its own query, after 1 ET.

**Fix.** The replica records the frame sequence of its leader's notice, which orders frames across lanes. While it is removed, it drops that
leader's messages up to that sequence, like lost ones. A later message still clears the mark before any append, which `MayHaveRejoined` needs.
The record ends with the term, so it never meets the sequences of a restarted leader.

**Cost.** If the leader adds the host again in the step that sends the notice, its first append is dropped. Another host's answer to a query
is not ordered with the leader's messages. It is sent only to a replica that has lost its leader, and the leader's own notice follows those messages.

**Test.** `TestLateAppendDoesNotUndoTheNoticeOfARemoval`, which also adds the host again.
