# A sole voter lost intact entries after two damaged frames of another group

**Found by** a model that tested the log, on real processes. Two expected failures had shown it, and had been deleted.

**How it showed.** One bit is flipped in each of two consecutive frames of group 2. After `recover`, group 1 has 21 of its 101 commands.

| Cause | Fix |
|---|---|
| The second replay crossed only one invalid frame | It follows the headers' checksums backwards through any number of frames, also through whole segments and from the sealed last frame, and uses their valid records |
| It required a sole voter at the damage, although the group had become one since | With other voters it suffices that the last entry was committed, or that the next one has the same term: the leader of that term had both |

**Cost.** None without damage.

**Tests.** `TestSoleVoterKeepsItsEntriesAfter{TwoDamagedFramesOfAnotherGroup,DamageBeforeAChangeOfVoters,ManyDamagedFrames}`, `TestEntriesOfSeveralVotersAreJoinedOnlyWithinATerm`.

**Failed attempt.** The rule of the same term, without a committed membership, failed `TestEntriesAreNotJoinedAfterAnUncommittedChangeToOneVoter`.

## Damaged headers

Two consecutive frames whose *headers* were damaged still ended the join, and one hid its own records. This entry claimed that no reader could tell them from a deletion and a new group. But their
records have checksums of their own, and the checksums of the bodies form one chain. The second replay now collects the valid records between the two valid headers, and applies them if they lead from
the first header's checksum to the one that the second expects. That proves that none is missing.

**Tests.** `TestSoleVoterKeepsItsEntriesAfterTwoDamagedHeadersOfAnotherGroup`, `TestSoleVoterKeepsTheEntriesOfFramesWithDamagedHeaders`, `TestDeletionInAFrameWithADamagedHeaderTakesEffect`.
Several tests hid a frame by flipping a bit of its header, which no longer hides it. They now damage its records too, and assert the same.

A model that tested that fix on real processes found five more cases. None costs anything without damage, except 4 bytes in each seal.

| Case | Cause | Fix | Test |
|---|---|---|---|
| The first three headers after a start: 20 of 101 commands remained | The chain began after the superseded original, and then added the rewrite's records again | A second search lets a segment that begins with the records of the previous frame supersede that | `TestSoleVoterKeepsTheEntriesOfFramesWithDamagedHeadersAroundAStart` |
| The header of a last frame without a copy | No later header held its checksum | The seal now holds it, after the bytes that earlier releases read | `TestSoleVoterKeepsTheEntriesOfLastFramesWithDamagedHeaders` |
| The same, after `adopt` | `adopt` removed the seal | It stores the seal again, under the new seed | `TestSoleVoterKeepsALastFrameWithADamagedHeaderAfterAdopt` |
| The last two headers, if only the first of those frames has a copy | The search needs the offset of the previous frame, which its copy lacks | It starts before the copies, and includes their originals | `TestSoleVoterKeepsALastFrameWithADamagedHeaderAfterARestoredFrame` |
| The header of the oldest needed frame: 45 of 141 commands remained | No preceding checksum exists, so nothing was searched | The bytes before the next frame of its segment count as its body, and their end as a gap | `TestSoleVoterKeepsTheEntriesOfTheOldestFrameWithADamagedHeader` |

That last fix caused a loss, found by a model that tested it. The gap at the oldest frame's end marked a group that was later created again as rewritten, so a second
damaged header left it 8 of 50 commands, where all had been kept before. That frame now gets a further replay, and each group takes its longest valid log:
`TestDamagedHeaderOfTheOldestFrameCostsARecreatedGroupNoEntry`. It costs one more read of the log, only after such damage.

The search also made [a start take minutes](start-hangs-after-wide-damage.md).

## Open

A damaged header still hides the oldest needed frame if that is alone in its segment: `TestSoleVoterKeepsTheEntriesOfAnOldestSegmentWithoutAValidHeader`. No valid header names its file,
and without a preceding checksum its records cannot be told from those of a failed write.

A damaged header still hides a staged frame: `TestSoleVoterKeepsAStagedEntryWithADamagedHeader`. The search skips only one block for each frame, and the gap before a staged one is longer.
Without that bound, it would compute a checksum of up to a segment at many offsets of every file.

Two consecutive frames that have lost both their headers and records still end the join: `TestSoleVoterKeepsItsEntriesAfterTwoErasedFramesOfAnotherGroup`. (a) They held entries of another group.
(b) They held the deletion of the group, and a new group with as many entries. Only a checksum of the lost bytes differs between the two, so no reader of this format can tell them apart.
`recover` refuses the group until its loss is accepted, and the files stay in quarantine. A count of deletions in each frame header would decide it, and needs a new format version.
Damage before a group's last `recover` is also left: that command changes the replica id, as a deletion does. Its test is `TestSoleVoterKeepsItsEntriesAfterDamageBeforeItsLastRecovery`.
