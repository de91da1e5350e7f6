# Replicas kept the values of closed clients

- **Found by:** a model that tested the clients.
- **Symptom:** 500 clients each got four values of 256 KiB, and closed. Each of the three hosts then had 501 MiB of live heap.
- **Cause:** A session keeps each value until its window moves or it is evicted. `Client.Close` unregisters nothing, and the table
  limits slots, not bytes.
- **Fix:** One cache for each host holds the values of over 128 bytes, up to `Config.MaxSessionValueBytes`, and drops the oldest. Values
  are not replicated, so a local limit cannot make replicas diverge. The first call always gets its value. Smaller values stay in their
  records, so they take no lock that groups share.
- **Tests:** `TestReplicaReleasesTheValuesOfClosedClients`, `TestOldestValuesAreEvictedAtTheByteLimit`.
- **Open:** The sessions' own records stay until their eviction, up to 3.5 MiB a group. After [an overload](../cell-fourth-run.md#the-heap) they are most of what
  an idle host keeps. `TestClosedClientFreesItsSession` is expected to fail.
- **Considered, and not built:**
  - Refusing new values at the limit would let closed clients occupy it permanently.
  - Evicting sessions by bytes or by age would make old and new hosts diverge.
  - `Close` could unregister its sessions, but that misses clients that exit without it.
  - Measuring through pointers and maps could race with their owners. Such a value implements `ValueSizer` instead.
