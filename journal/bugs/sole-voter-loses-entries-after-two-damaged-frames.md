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

## Open

Two consecutive frames whose *headers* are damaged still end the join: `TestSoleVoterKeepsItsEntriesAfterTwoDamagedHeadersOfAnotherGroup`. They could hold the deletion of the
group, and a new group with as many entries. Both histories leave the same readable bytes, so no reader of this format can tell them apart. `recover` refuses the group until its loss is
accepted, and the files stay in quarantine. A count of deletions in each frame header would decide it, and needs a new format version.
Damage before a group's last `recover` is also left: that command changes the replica id, as a deletion does.
