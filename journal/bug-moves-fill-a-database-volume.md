# Concurrent moves of database groups fill their destination

Found on real processes by a model that tested the operator's tools. Nine `pebblestore` groups with 104 MiB of state moved to an empty
volume of 400 MiB. The host exited for lack of space, and again at its restart. The groups kept serving on their other voters. Open.

**Cause.** The planner charges each move the replica's size once, and only the last one twice. A restore needs the snapshot, Pebble's log and
its tables at once, and Pebble preallocates log files of 36 MiB.

**Tried.** Hosts reported three times the state of a database. The host then survived on 400 and on 300 MiB, one run each, but its free
space still fell to 0 and 1 MiB. The planner also adds up all moves of a plan, so that would block repairs and decommissions that fit.
It was dropped. A fix has to bound the bytes of the concurrent moves to a host, and keep `Restore` from using the reserve that `Open` needs.
