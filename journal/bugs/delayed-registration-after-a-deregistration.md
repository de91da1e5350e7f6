# A delayed registration revived a deregistered worker

- **Found by:** a model that tested the scheduler.
- **Symptom:** A `PUT` of a worker was delayed by 2 s and repeated. The worker deregistered, the first request arrived, and tasks
  went to a worker that had gone.
- **Cause:** A lease clock stays valid for a lease, on the assumption that no worker leaves sooner. A deregistration does.
- **Fix:** From `EnableProtocol7Rules` on, a deregistration advances the clock that clients see by one, and stores that value as
  the worker's tombstone. A registration with a lower clock gets `stale_lease_clock`. Leases count ticks alone, and nine counters
  map the last lease's ticks to the visible values. `Client.DeregisterWorker` now also sends the command for a missing worker,
  whose registration may be in flight.
- **Cost:** A map entry for each deregistered worker for a lease, at most 262,144, and a scan of that map at each tick.
- **Tests:** `TestDelayedRegistrationRevivesNoDeregisteredWorker`, `TestDeregistrationDelaysNoRegistrationAndShortensNoLease`,
  `TestClientDeregistersAMissingWorkerAndRegistersItAgain`, `TestTombstonesAreLimited`.

| Not built | Why |
|---|---|
| A tombstone with the plain tick | A worker that restarts in the same tick is refused until the next one, which is 75 s with a lease of 10 minutes. The manual tells clients to repeat at once with the response's clock |
| A real tick for each deregistration | Nine deregistrations would expire every other worker |
| One minimum clock for all registrations | Each deregistration would refuse all registrations in flight, so a scale-down starves them |
| A request ID or an index in the registration | Released clients send none |
