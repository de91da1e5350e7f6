# A slow `ListState` ends its own watch

- **Found by:** a model that tested watches.
- **Symptom:** Under 20 writes a second, a remote watch whose `ListState` took 1.2 s got neither its state nor an error. The hosts listed it
  34 to 51 times in 60 s.
- **Cause:** The listing blocks `Apply`, which delays the freshness barrier, so `checkFreshness` ends all watches of the replica as stale.
  It adapts only to barriers that succeed while a watch is left.
- **Fix:** A stale replica no longer ends a watch whose state is being listed or delivered (`EventWatcher.HasUnreadState`), with `remote` or over
  HTTP. That state has passed its own barrier, and once it is sent the watch moves with a cursor. This also saves a long state from a leader change.
- **Rejected:** Not counting the checks during a listing would keep the other watches on a replica whose `Apply` is blocked.
- **The same mistake:** A slow `StateIterator.ReadNext` ran on the connection's only sender, which stopped its heartbeats, and so ended all its watches.
  The first chunk also delayed the group's other listings. Chunks are now read on their own goroutine, and the sender does not wait for a `Close`.
  A watch that waits for a chunk does leave a stale replica, because a stalled disk causes both.
- **Cost:** A goroutine for each chunk of 64 KiB. With the first version, a `ListState` that never returned kept its own watch waiting for ever, and so did a
  blocked `ReadNext` on a current replica. A host now ends a watch whose state has had no part to send for two minutes. 0.5.0 left such a replica within seconds, if it had writes.
- **Tests:** `TestSlowListingDoesNotEndItsOwnWatch`, `TestWatchFinishesItsStateOnAReplicaThatIsCutOff`,
  `TestSlowIteratorDelaysNoOtherWatchOfItsConnection`, `TestWatchLeavesAStaleReplicaWhoseIteratorIsBlocked`, `TestWatchLeavesAReplicaWhoseListingNeverReturns`.
