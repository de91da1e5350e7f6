# A command that nobody proposed was committed

Found by a model that reused its buffers in a load under faults. `remote.Client.Propose` returned at its deadline, the caller wrote
another command into the slice, and that command committed.

**Cause.** An attempt on a connection without a finished handshake was encoded after the handshake, from the caller's slice. The call
could have ended by then, through its deadline or through the success of a duplicate.

**Fix.** Such an attempt keeps a copy. Dropping the attempts of ended calls was considered: it would also change when a session with an
unknown call is replaced, which late replies avoid today.

**The same mistake elsewhere.** Every slice and map of the root package's and `remote`'s API was read. Commands, queries, values, events,
voters and zones are copied, or documented as shared. `Open` kept `Config.Metadata` and `Peers`, so a later change by the program
raced with the host's reports; it copies them now. `ObserveAttempt`, whose data the scheduler's client decodes, could also run after the reuse, and now gets a copy. The audit's remote calls and `remote`'s history test now clear each buffer when its call returns, as the
audit's embedded calls did already.

**Cost.** One copy for each attempt that waits for a handshake, and one for each request of a client with `ObserveAttempt`.

**Tests.** `TestAttemptThatWaitsForAHandshakeIgnoresTheReuseOfItsData`, `TestHostKeepsItsOwnCopyOfTheMetadata`.
