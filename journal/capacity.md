# Capacity

## Problem

Each of these is now a test that the previous release fails.

| Steps | Result |
|---|---|
| One of four hosts with nearly full disks stops | The repair fills the other three, and every group refuses writes |
| One group's snapshot exceeds the free space | Its retries fill the disk, or raise the reserve out of reach. Other groups are refused |
| A host's disk is full, or it restarts every three seconds | It answers probes, so it is never replaced |
| A group with a halted replica gets fewer voters | A healthy voter is removed, or the removal is refused for ever |
| A replica of a group whose `Apply` is saturated restarts | It stays 2,000 entries behind |

## What the planner knows

Each host reports one condition: spare space, its largest replicas and the mean of the others, its halted replicas, and
whether it has stayed full or keeps crashing.

| Option | Verdict |
|---|---|
| Ask the destination when a move starts | Not built. `DescribePlacement` on another host could not list the group as blocked |
| A size in each group's record, from its leader | Not built. That is a command for each group instead of each host |
| Carry the figures on the periodic poll | Not built. They would be lost with the catalog's leader |
| A command when a figure has changed by a quarter | Chosen. Filling a volume of 1 TiB takes at most 80 reports; an ordinary restart takes none |

A crash loop is detected by the host, from a counter in its registry. The catalog's leader would need a command for every start
of every host. The first version cleared the counter after each stable run, which made an idle host write; two runs now go unwatched.
A crashing host is part of no majority, so a group whose data crashes its hosts does not move on to others.

The simulator found that a repair used the same space twice. A report included replicas that had just arrived, with a measurement
from before them: 17 replicas moved where 12 at most had room. A report now counts only the replicas that an earlier measurement has seen, and the
planner charges the others.

## Snapshots

The size of a snapshot is known only once it is written, so the writer takes from a budget that leaves commands their headroom.

| Tried | Result |
|---|---|
| After a failure, try once without any limit | Dropped by reasoning: a snapshot that frees no log could fit into the reserve, and leave the host full. It may now take only what it frees |
| Let that trial refuse other groups while it runs | Other groups got `ErrDiskFull` in occasional runs of one test. Commands now use the part of the reserve that no snapshot may take: 100 of 100 runs pass |
| No trial while the host has headroom | Not built. A group that only the reserve could compact would be refused for good |
| Refuse a group without a snapshot as soon as space is scarce | It was refused with a log of a few entries. It now has the trial first |

Only the leader refuses such a group. On a follower with a smaller disk the log grows until that host is full, and loses its
replicas. A state that grows gradually to half of the volume still makes the host full, because its successor's space is reserved.
That is a limit which the manual states (`TestStateOfHalfTheVolumeRefusesCommandsUntilTheVolumeGrows`).

## Write withdrawal stays

Withdrawal serves the case in which another program takes the free space between the admission of commands and their write.
No plan or reservation prevents that. With limited volumes and a foreign file, 29 of 1,000 simulator seeds still withdraw a write.

We looked again for a way to remove it. Reserving disk blocks for every admitted command would close the case on ext4 and XFS, but not on
a filesystem that copies on write, or under a quota, where an overwrite can fail too. Without withdrawal the writer repeats such a batch
for ever, and the deletions and compactions that would free space wait behind it.

## Headroom for a lagging replica

The leader limits a group to three quarters of its rate only if its own state machine is saturated, and a follower that is far behind
applies at about the group's rate. With `Apply` at 2 ms and twice the capacity offered, a restarted replica is within 250 entries
after 25 s, and the group applies at least 360 entries a second meanwhile.

Limiting the group whenever a replica is behind was not built. Below saturation a replica catches up by itself, or is too slow
to keep up afterwards, and every restart would refuse calls. A group that is saturated by its disks or links gets no headroom,
and neither does one whose leaders last less than an election timeout.
