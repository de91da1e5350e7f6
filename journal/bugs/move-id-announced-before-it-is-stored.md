# A crash at the first start after a move locked the host out

Found by a model that tested the operator's tools. It came with [move ids](image-from-before-a-move.md), and was never released.

**Symptom.** All hosts moved, and one was killed within 3 ms of listening. Its peers then refused it as a copy from before the move,
also after restarts: 10 of 49 kills.

**Cause.** Handshakes announced the random move id before the registry was durable. A peer stored it, and the next run drew another.

**Fix.** `Open` stores the id before the transport starts. It stores nothing else of the new registry, because the new address must
not be durable before new replica ids are. A damaged directory, or a copy of the files, cannot store a host state that early, since that
would acknowledge its loss. It derives the id from its last run and its new address. The reproduction script then saw no refusal in 320 kills.

The registry's other random ids need no such write. Peers compare the process id and the directory token only between running
processes, and overwrite a history id at each handshake.

**Cost.** One synced write in the first `Open` after a move. If it fails, so does `Open`.

**Tests.** `TestHostThatCrashesAfterItsFirstHandshakeRejoinsItsMovedCluster`, `TestRunAfterACrashAnnouncesTheSameMoveID` and
`TestHostOnAFullVolumeStoresItsMove`.

**Rejected.** Always deriving the id: an intact image at the same address would pass for the moved directory. Delaying handshakes until the
loop's first write: a slow disk would use up the time in which a host waits for witnesses of a rollback.
