# Wrong assumptions about Linux, Pebble and Kubernetes

Found by a model that compared the code with the sources of those systems.

| Assumption | Effect | Fix | Test |
|---|---|---|---|
| A failed filesystem checksum gives `EIO` | With `EBADMSG` or `EUCLEAN`, a replica never replaced its snapshot | Both count as lost data, also in `pebblestore` | `TestRestartedReplicaReplacesASnapshotThatTheFilesystemHasLost` |
| Pebble's `File.Write` leaves its argument unchanged | The retry after `ENOSPC` stored other bytes, and a synced batch was lost | Each attempt writes a copy | `TestRepeatedWriteHasTheOriginalData` |
| The size of `reserve` is allocated | A sparse copy reserved nothing | A sparse reserve is created again, once in a run, because zeros stay sparse under compression | `TestSparseCopyOfTheReserveIsAllocatedAgain` |
| A pod is named `termraft-ID` | A second StatefulSet advertised names that do not exist | The manifest uses `metadata.name` | None: no kubelet runs in the tests |
| `statx` exists, and writeback covers only changed blocks | None seen | The manual states both conditions. A fallback to `fstatat` would lack the birth time, which identifies copies | |
| Race tests cover the sockets | They used package `net` instead of `internal/rawio` | The raw calls tell the race detector their order, as package `syscall` does | All race tests with sockets |
