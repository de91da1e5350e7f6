# One ledger of disk space

## Problem

Saves drew on a counter in the snapshot store. Transfers compared the loop's last report with the sum of the other transfers. `pebblestore`
measured the volume by itself. None saw the others, so each could take the same free space, and several known issues ended with a full host.

## Decision

`reserve.Ledger` holds the spare space of a volume: what remains beyond the reserve and the headroom of commands. Transfers reserve their size
before their first write, saves each piece, and a database whatever it passes to `Disk.ReserveSpace`. A measurement that began before a write
does not give those bytes back. The log reserves nothing, since it goes first.

| Issue | Cause | Now |
|---|---|---|
| A fetched snapshot that could not be restored kept the host full | A voter's transfer could overdraw, and the file then raised the reserve by its size | A database's file overdraws only for a quorum. It raises no reserve, since its successor is a checkpoint |
| Each retry of a `Restore` refilled the volume | It was repeated every election timeout | If the available space fell during the failed attempt, the next waits for more. Otherwise the database is on another volume, and it is repeated as before |
| A follower that cannot save filled its host | It asked for the leader's snapshot only when that no longer fitted, because the request marked it as unhealthy | It asks with a message of its own, once its log exceeds the available space |
| A non-voter refused any growth of that snapshot | Only voters could overdraw | A snapshot that frees a log may |

## Rejected

- **Reserving the estimate for a `Restore`.** The database may be on another volume, and one that reserves for itself would be refused by its
  own estimate. So the estimate still only limits how many restores run at once.
- **An earlier repair request without a new message.** `TestGroupThatCannotSaveSnapshotsServesWhileItHasSpace` failed, as it had before.
- **Dropping a file that cannot be restored.** It may be the copy that a commit has counted.

## What remains

- A state in memory that takes half the volume cannot be saved beside its predecessor, and replacing that in place would not survive a crash.
- A database that reserves nothing can fill the volume during its `Restore`.
- The planner still estimates the size of a move. The destination refuses the snapshot if it does not fit, but not a later growth.
- The log's reserve is still a fixed 16 to 48 MiB.
