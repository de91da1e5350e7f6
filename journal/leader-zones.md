# Preferred zones for leaders

## Problem

With hosts in three sites, a caller commits in 31 ms under a leader of its own site, and in 88 ms under the farthest one.
`TransferLeadership` moved all 300 groups, but its choice lasts for one term: after a restart of that host, it led 75 of them.

## Options

Only the chosen ones were built. The others were compared on paper.

| Question | Option | Result |
|---|---|---|
| Where the zones are stored | The group's membership | Rejected. It would need no catalog, but each change would be a membership change, and would have to be ordered with moves and pins |
| | The group's record in the catalog | Chosen. A host that restarts without a catalog knows no preference until that answers |
| The API | A field of `Placement` | Rejected. `SetGroupPlacement` replaces the whole placement and needs the group's majority, and `ManageGroup`, `PinGroup` and every manual change would have to preserve the field |
| | `SetLeaderZones` | Chosen |
| Who knows the zones of the voters | Every host, from frames or host records | Rejected. A host of a large fleet stores only few records |
| | The catalog derives `PreferredLeaders` in each record | Chosen. A move or a host's new zone updates it |
| Who acts | The preferred follower requests a transfer | Rejected. It cannot see that an operator has chosen the present leader |
| | The leader yields in its housekeeping, through the handover window | Chosen. The sweep covers the sleeping groups, at about 3,000 a second |

The preference ranks below the host's priority, in the order of campaigns and in the choice of a successor. A voter that notices a failure first may still win, as in 6 of 60
runs of a partition, and then hands over; a failover never waits for the preference. It needs no rule of its own
for a drain, a disk fault or a slow host. A host that is alone in a distant zone counts as slow, and so gets no leadership unless
`DisableLeaderBalancing` is set. A frame carries the priority but not its cause, so a leader cannot tell distance from a lack of CPU time.

## A lost notice

The catalog notifies a group's hosts of a changed record once, and not at all when a host registers with a new zone. Other changes of a record
are also visible in the group's log, so a host that misses the notice still asks. A preference is not, and voters with different ones pass the
leadership back and forth. So a change raises the catalog's epoch, which every frame carries, and each host then makes one exchange. Without
that, the test of a changed zone fails in 5 of 5 runs. The test of a partition passes even so, because a replica without a leader looks up its record.
