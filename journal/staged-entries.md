# Large entries in the log

## The problem

Beside one entry of 8 MiB a second, small entries of other groups had a p99 of 22-52 ms against a calm 4.8. The
[bulk lane](large-entries.md) had removed the wait on the network. The log still copied the entry twice, and wrote it in one batch.

Five hosts write 40 MiB for each such entry. At the shared disk's 1.3 GB/s that takes 30 ms, or 3% of the time, so no
faster write could bring p99 below about 20 ms. The write has to be cut into pieces that the other batches pass.

## Options

| Option | Verdict |
|---|---|
| Records that hold fragments of an entry | Not built. A new format, which a host could use only after `FinalizeUpgrade`, and new cases in the index, relocation and recovery |
| A file for each large entry | Not built. The same, and four syncs to create it |
| A second writer that prepares a segment of its own | Not built. Entries of 2 MiB would leave segments seven eighths empty, and relocation would copy them all |
| **Write the data ahead of the write offset, and complete its frame around it** | Chosen |

The data goes, one piece after each batch, to the offset at which its frame will hold it. The frames of the other groups fill a gap
before it. The last batch writes the frame's end, and then its header. The format is unchanged: recovery already searches for
the next header, so it skips the rest of the gap, and a frame need not start on a block. There is no second writer and no lock.
If a frame reaches the staged data, the segment ends or a piece fails, the entry is copied and written as before.

A piece is what a disk of 1 GB/s writes during one sync, and at least 256 KiB. So a disk with slow syncs stages nothing.

## Gain

p99 in ms on a 32-core VM, in trials of 7 to 10 s with the same arrivals. The calm p99 is 2.2-2.9.

| Build | Memory that the VM had touched before | Fresh memory |
|---|---|---|
| Before | 18 | 38, 70, 55, 44, 24 |
| Staging | | 5.6 |
| And a replica's write ends with its staged entry | 4.0, 5.9 | 36, 21, 14, 8.3, 17 |

The second change was made for a second entry that arrives during the staging of the first, which by calculation happens to 8% of them.
Its own gain was not separated from the noise.

## Wrong guesses

- **That the remaining stalls of 120-150 ms were the log's.** They appeared in old and new builds alike, and not after a
  program had touched 28 GiB of the VM's memory. (Touching 14 GiB during the build was not enough.)
  The hypervisor supplies a page at its first access, at about 140 MB/s, so 16 MiB
  of new heap or page cache take 115 ms. In four of the five such runs of the last row, 16 to 87 groups also changed their leader, and
  none in the old build's runs. In the one that we traced, a whole host had stopped answering. Other commits lie between the builds, and
  the cause of the difference is not established.
- **That pieces may end anywhere.** The model of a disk that destroys every block that it is writing showed that the last, partial block
  must go with the frame's end.
- **That recovery could stay as it was.** In a recycled file the gap keeps valid frames of the old segment. A review by another model found that
  damage to all frames before the gap made recovery take the file for that old segment, and drop the newest one without reporting a loss.
  `findFirstFrame` now handles that. 7fc4405 lacks the fix, so after a rollback only the progress marker and the peers reveal such damage.
- **That recovery skips the gap like any stale bytes.** In a recycled file, the gap keeps valid frames of the previous segment. With
  the frames before it damaged, one of those named the file's segment, and the newest segment was dropped without a reported loss. A review
  found that; the crash tests damage nothing, and the damage tests stage nothing. Recovery now reads the whole file unless it
  has a valid frame at offset zero. After a rollback to 7fc4405, only the progress marker and the peers reveal such damage.

## The price

- Eight callers of 1 MiB in one group committed 238 entries a second instead of 272 (one run).
- Only one replica stages at a time. The large entries of other groups are written at once, as are all on a nearly full disk, and
  on a new log until its files can hold the entry and its gap.
- Relocation still copies a large entry in one frame. A snapshot usually frees it first.
