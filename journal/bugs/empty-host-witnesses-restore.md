# A host without its volume counted as the witness of a restore

Suspected by a model that read the catalog's code, and confirmed by a test. Hosts 2 and 3 were restored a second time while host 1 started
without its volume. They served without what the first restore had committed.

**Cause.** A restored host waits for every voter, but took any frame as its answer. An empty directory knows nothing about earlier restores.

**Fix.** Only a frame from the voter's restored directory counts. Each host can derive that directory's id, and every frame already carries it.

| Option | Result |
|---|---|
| Keep the empty start as the way out for a dead voter | Chosen at first. A replacement and a missing volume have the same bytes, so it keeps the loss |
| Ignore only hosts without an incarnation | An empty host takes one from the hosts of other groups, which do not wait for it |

**Cost.** The replacement of a voter that fails before its first start must be restored too, and a restored directory that was copied must be
adopted. A restored host that first starts after a voter's disk has been replaced, as a non-voter can, must be started empty instead.
Five fixtures started a voter empty; it now runs on its restored directory for a millisecond first.

**Tests.** `TestHostWithoutItsVolumeIsNoWitnessOfARestore` and `TestJoinedHostWithoutItsVolumeIsNoWitnessOfARestore`.
