# A long query fails although `RetryTimeout` allows for it

- **Found by:** a model that tested the client. Release 0.5.0 has the bug too.
- **Symptom:** remote.md says to raise `RetryTimeout` for queries that take longer. But if the client has no other call and no watch, a long
  `Query` is run again and again, and the read ends with `ErrTimeout`.
- **Cause:** A host sends nothing while a `Query` runs, and `checkConnections` closes a connection after 3 ET of silence. The client probes a stalled
  host only when it considers it for a further attempt, so only some connections stay open for longer.
- **Fix:** The client probes a connection that has a pending read and has answered nothing for ET/2. An answer also shows that requests arrive,
  which [a heartbeat does not](heartbeats-hide-stalled-requests.md). After `RetryTimeout`, the read counts as stuck, as beside any other traffic.
- **Cost:** Two probes in each ET of such a query.
- **Test:** `TestQueryThatIsShorterThanRetryTimeoutSucceeds`.

## Steps

Before the fix. Three host processes whose `Query` sleeps. A new `remote.Client` makes 50 proposals, waits 3 s, and sends one read. The control also watches an idle key of the group.

| Voters | Query | `RetryTimeout` | Without a watch | With a watch |
|--:|--:|--:|---|---|
| 3 | 8 s | 10 s | Succeeds, with 5 attempts | Succeeds |
| 3 | 20 s | 30 s | Fails after 30 s and 13 attempts | Succeeds after 20 s |
| 1 | 8 s | 10 s | Fails after 11 to 12 s and 3 attempts | Succeeds after 8 s |
| 1 | 20 s | 30 s | Fails after 30 to 33 s and 8 or 9 attempts | Succeeds after 20 s |

`TestHeartbeatsKeepTheConnectionOfALongQueryUntilRetryTimeout` guards the last column.
