# Proposals on a host with a full disk

A call's result came only from its own replica's log. A host with a full disk therefore refused every proposal, although its groups
committed, and its reads waited 1.7 ET for entries that it would never store.

| Option | Result |
|---|---|
| Keep the entries in memory and apply them | Not built: the replica would acknowledge nothing and hold the log of every group until space returns |
| Let the leader return the value too | Not built: a value is an `any`, which has no encoding |
| Let the leader infer the need from the link's `DiskFull` flag | Not built: the flag lags, so the first calls would time out |
| **A Forward of its own kind, whose commits the leader reports** | Chosen |

- The leader keeps the position of each delegated entry until it commits, for at most 2 ET, also after a step-down. Its log in memory bounds
  their number. It stays off the fast path meanwhile, where a commit causes no flush; a full follower takes it off that path anyway.
- The origin ends the call only if its replica refuses entries or is far behind. Otherwise the call still gets its value.
- The cause of such a call does not match `ErrDiskFull`. Released programs may take that for a refusal, and would apply the command twice.
- A follower may exceed its space to learn its own results. Delegated attempts do not count for that, or they would use up the space that a
  membership change needs.
- `ProposeOnce` is still refused. Only `Apply` can tell whether its entry is a duplicate, and the refusal moves a `remote` client at once.
- A call whose leader fails before the report ends as `Unknown`, where a host with space would find the outcome in its log.

## Not used for a slow Apply

A replica with a slow `Apply` has the entries and knows the outcome already. A nil error promises that this host has applied the entry, so an
earlier return would be a failure too, and would lose the value of the calls that now succeed. It would also remove the only backpressure
between those callers and their state machine.
