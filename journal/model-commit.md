# Model: commit after one synced write

The fast quorum below has since become [all voters](fast-quorum-of-all-voters.md).

## Problem

Each batch is written twice, so that [damage to the last frame](bugs/damage-that-resembles-a-torn-tail.md) loses nothing. The
planned design writes it once, and needs one more host for a commit. Its draft had been checked only without membership changes,
snapshots, early commit, overlapping writes and upgrades. [commit.pml](../spec/commit.pml) adds those for a group, and
[seal.pml](../spec/seal.pml) checks one disk. [one-synced-write.md](one-synced-write.md) describes what was built.

A frame is *stored* once it is synced, and *sealed* once a synced seal names it or a later frame. With n voters, the majority is
m = ⌊n/2⌋ + 1, and the fast quorum is q = n − m + 2. One host may silently lose its unsealed frames, any number of times.

**The commit rule holds.** The draft lacked the rules marked *added*, most of them for two writes in flight.

## Rules of the group

| Rule | Draft | Switch | Without it |
|---|---|---|---|
| An entry of the leader's term commits once q voters have stored it, or m have sealed it | Same | `NO_FAST_QUORUM` | A committed entry is lost |
| The two counts are never mixed | Same | `NO_SEPARATE_COUNTS` | The same |
| A sole voter needs its seal, also as one half of a joint membership. Do not limit q to n | Same | `NO_SEAL_BY_SOLE_VOTER` | The same |
| Each half of a joint membership meets the rule. One may use q and the other m | Same | `NO_FAST_QUORUM_IN_HALF` | The same. For the new half it takes three terms |
| An origin counts in the same way. It may count the leader's own report | Same | `NO_FAST_QUORUM_AT_ORIGIN` | The same |
| An origin commits only while the membership is committed and not joint | Today's | `NO_STABLE_MEMBERSHIP` | The same |
| A truncation lowers the replica's sealed index | **Added** | `NO_SEALED_INDEX_RESET` | A follower seals index 1 of term 1, overwrites it in term 2, and reports it as sealed. It commits with two of three voters, and is lost |
| A vote, also a candidate's own, counts only once it is sealed | Same | `NO_SEALED_VOTE` | Two leaders in a term |
| Files are deleted or reused only after the record that replaces them is sealed | Same | `NO_SEAL_BEFORE_COMPACTION` | The lost tail takes sealed entries with it |
| Until a host learns of the finalization, it acknowledges only what it has sealed. An acknowledgement of the previous release counts as sealed | Same | `NO_WAIT_FOR_FINALIZATION` | An old leader commits with m stored copies |
| Every upgraded leader and origin reads both indexes, even before it learns of the finalization. Only sending depends on that | **Added** | `NO_COUNT_BEFORE_FINALIZATION` | A follower learns first, and its leader takes its stored index for a sealed one |

Two hosts that both lose an unsealed tail lose a committed entry (`FAULTY_HOSTS=3`). That is the design's limit.

## Rules of the log

| Rule | Draft | Switch | Without it |
|---|---|---|---|
| A frame is acknowledged only once all earlier frames are synced too | **Added** | `NO_ORDERED_ACKNOWLEDGEMENT` | A plain power loss drops an acknowledged frame |
| A seal is written after its frame's sync, | Same | `NO_SYNC_BEFORE_SEAL` | A plain power loss counts as damage, possibly on all hosts |
| and after the sync of every earlier frame | **Corrected** | `NO_ORDERED_SEAL` | The same: frame 2 is sealed while frame 1 is in flight |
| A frame's header names the last frame up to which all were synced when its write began. A valid frame proves only those durable | **Added** | `NO_STORED_PREFIX_FIELD` | The same: frame 2 survives, and frame 1 is torn |
| A frame names the very write that precedes it, and recovery stops at a mismatch | **Added** | `NO_PREDECESSOR_CHECK` | Frame 1 is torn, and frame 2 dropped. The next run writes another frame 1, and the run after it replays the old frame 2 |
| A synced seal overwrites the older of two blocks | Same | `NO_ALTERNATE_BLOCKS` | A torn seal erases the last one, and damage goes unnoticed |
| Each stored frame gets an unsynced seal in a further block | Same | `NO_UNSYNCED_SEAL` | Damage after a mere kill goes unnoticed |
| A start syncs the frames that it reads, | **Added** | `NO_SYNC_AT_START` | It acknowledges what only the page cache has |
| and the seals | **Added** | `NO_SEAL_SYNC_AT_START` | The same, for the sealed index |
| A recovered frame is unsealed unless a synced seal names it. The simplest way is to seal once before the loop starts | **Added** | `NO_SEAL_AT_START` | A recovered vote or entry is used as sealed, and then lost silently |

The model names a predecessor by its boot. The log also retries a failed write within one boot, so it needs the predecessor's
checksum or an attempt number.

## Rules that are not needed

- **A term that is learned from a leader need not be sealed** before a stored acknowledgement (`UNSEALED_TERM`). Losing it
  equals never having received the append. The draft sealed every term at once.
- **An installed snapshot may be acknowledged as stored** before its seal (`SNAPSHOTS`). Only the deletion of what it replaces waits.

## Wrong guesses

- The draft argued that q copies with one false one are still a majority. With an even n they are only half: one of two, or
  two of four. That meets every election's majority, so it is safe, also across membership changes. Other code must not assume that a
  majority has each committed entry.
- The first model delivered acknowledgements in separate steps, which only added states. It now commits as early as possible.

## State counts

All pass, with SPIN 6.5.2. Each term's first entry and each membership counts as an entry. Rows with † are not in `spec/checks`.

| Configuration | Terms | Entries | Macros | States |
|---|--:|--:|---|--:|
| 2 voters | 3 | 4 | `OLD_VOTERS=3` | 18,927 |
| 3 voters that all seal late † | 3 | 4 | `LATE_SEAL_HOSTS=7` | 9,155,616 |
| 4 voters † | 3 | 4 | `OLD_VOTERS=15` | 10,817,485 |
| 5 voters † | 3 | 3 | `OLD_VOTERS=31` | 9,729,863 |
| 3 voters, snapshots † | 3 | 4 | `SNAPSHOTS UNSEALED_TERM` | 4,360,938 |
| 3 voters, upgrade | 3 | 3 | `UPGRADE` | 305,011 |
| 1 to 2 voters † | 3 | 5 | `OLD_VOTERS=1 NEW_VOTERS=3` | 513,156 |
| 3 to 2 voters † | 3 | 5 | `NEW_VOTERS=3` | 13,047,085 |
| 3 to 4 voters † | 2 | 4 | `NEW_VOTERS=15` | 2,709,827 |
| One of 3 replaced † | 2 | 5 | `NEW_VOTERS=11` | 26,159,283 |
| The faulty one of 3 replaced † | 3 | 4 | `NEW_VOTERS=14` | 19,746,262 |
| One of 3 replaced, from the joint membership † | 3 | 4 | `NEW_VOTERS=11 FIRST_MEMBERSHIP=JOINT` | 15,165,474 |
| 4 to 3 voters, from the joint membership † | 3 | 4 | `OLD_VOTERS=15 NEW_VOTERS=7 FIRST_MEMBERSHIP=JOINT` | 12,599,260 |
| One log: 4 frames, 2 in flight, 3 boots | | | | 248,714 |

## Not modelled

- Progress: the seal timer, a leader's request for a seal, and the catch-up of a follower that has lost its tail.
- Wiped disks, new replica ids and watermarks. A watermark that covers unsealed frames turns a lost tail into a detected rollback.
- A rollback to the previous release, which would acknowledge every frame that it finds, sealed or not. Until the finalization,
  keep the frame copy, or make sure that it finds no unsealed frame.
- Failed writes, damaged seals, several segments, and a database that is ahead of its log.
- Membership changes of five voters. The two models are not composed mechanically, and neither are snapshots with membership changes.

## What the rules mean for the present log

From reading `internal/wal/{write,seal,frame_copy}.go` against the rules above. Nothing here is modelled. The log has since been built with
copies as its seals, and [only unsealed frames overlap](overlapping-writes.md).

- `writeSeal` selects its block by the parity of the frame's number. Synced seals will skip frames, so two in a row could use
  one block. They need a counter of their own.
- `WriteAndNotify` calls `retireSegments` right after the frame that declares them unneeded. Relocated records and the host's
  state travel in ordinary frames, so the log must ask for that seal itself. The loop cannot tell from its batch.
- A header already has its predecessor's checksum, `precedingChecksum`. `beginFrame` takes it from the last durable frame, and
  would have to take it from the frame in flight. If that write fails, both frames must be encoded again, since the retry starts
  a new segment, whose number is in the records' checksums.
- `addCopiedFrames` concludes from a copy of frame n that n − 1 was durable. That is false with two writes in flight, so a host
  that writes copies keeps one in flight, or uses the stored prefix there too.
- An option to measure with a bare majority: a host that is asked for seals resumes its copies instead. A copy is concurrent with
  its frame, where a seal follows it, so the latency with two hosts down would stay as it is. Sole voters and hosts before the
  finalization need that mode anyway. The change between the modes needs a model.
