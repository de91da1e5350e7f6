# A new catalog created a group again whose volumes were missing

Found by a simulator seed, and shown on real processes by a model that tested the known limits. After a restore or an upgrade from
disk format 1, all hosts of a group started without their volumes. The group was created again, empty, and served. A restore of a
grown cluster did the same with every volume in place, if the first hosts started first and their `Peers` lacked the added ones.

## Cause

The fill took an empty directory's registration for a report of no groups, and knew nothing of hosts outside `Peers`. The simulator
excused any second lineage once a volume had been missing.

## Fix

No command is applied differently, so releases can share the log.

- During a fill an empty directory stays new and does not register, until its host is declared lost. `declare-lost` accepts such a
  host while it runs. A directory of format 1 without groups is no empty one.
- A restored directory lists all groups of its backups, and reports them. Empty hosts then register at once, as the runbook needs.
- The simulator excuses only a lineage that no volume holds. Its seeds from 10^12 combine missing volumes with fills.

Failed attempts: reporting the groups as tombstones would have dropped their voter counts. Keeping empty hosts from founding the
catalog left a cluster without one, so `declare-lost` now waits while the fill knows only its founder. That wait then stalled a seed in
which every host was empty, so it ends once all hosts say that. A waiting host at first relied on a notice, and stayed `lost` if it
missed that; it now asks every ET/2.

**Cost.** A disk that is lost during a fill needs `hosts declare-lost` before groups are created. The registry of a restored host has
about 70 bytes for each group until the fill ends. A host knows only the backups that its own restore was given.

**Tests.** `TestRestoredGroupIsNotCreatedAgainWhileItsVolumesAreMissing`, `TestFillWaitsForAnEmptyHostUntilItIsDeclaredLost`,
`TestRestoredHostsDoNotCreateAGroupAgainThatHasMovedOutsideTheirPeers` and `TestFillTakesNoEmptyDirectoryForAReport`.
