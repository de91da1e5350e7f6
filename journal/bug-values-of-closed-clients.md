# Replicas keep the values of closed clients (open)

- **Found by:** a model that tested the clients.
- **Symptom:** 500 clients each got four values of 256 KiB, and closed. Each of the three hosts then had 501 MiB of live heap.
- **Cause:** A session keeps each value until its window moves or it is evicted. `Client.Close` unregisters nothing, and the table
  limits slots, not bytes.
- **Test:** `TestReplicaReleasesTheValuesOfClosedClients`, which is expected to fail.
- **Considered, and not built:**
  - A byte limit would drop values that `ProposeOnce` promises to a duplicate, and the size of an arbitrary value is unknown.
  - Eviction by bytes or by age would make old and new hosts diverge.
  - `Close` could unregister its sessions. It would then wait for commits, and the protocol unregisters only together with a
    registration. That is the likeliest next step, but it misses clients that exit without `Close`.
