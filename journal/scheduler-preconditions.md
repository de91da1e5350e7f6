# The scheduler's lease clock and attempts

A delayed duplicate could revive an expired worker or a collected task. A finish from a task's earlier assignment was accepted if the
task had returned to the same worker. Commands now carry the lease clock that their sender last read, and a finish its attempt.

| Question | Chosen | Not built, and why |
|---|---|---|
| How to recognize a late command | Its clock is over one lease old. Nothing expires sooner | Stored request ids need their own expiry |
| The attempt | The assignment's log index | A counter for each task starts again when its ID is reused |
| The switch | A job command after finalization. Before it, `Apply` treats the new forms as malformed, as the previous release does | `RequireAppVersion` uses a number that belongs to the embedding program, and would not wait for finalization |
| How the Go client learns the clock | From replies, or one read for all waiting commands of an idle group | Sending a guess commits a first burst twice. Extrapolating can pass the real clock, which keeps a duplicate valid for longer |
| A finish of attempt 0 | The kind as a varint of two bytes, which the previous release reads as a plain finish | The first client omitted the attempt while its last reply showed no preconditions. Just after finalization, that finished a later assignment. A fresh read would only shorten the race |
| HTTP | Query parameters, which the previous release ignores | It refuses unknown JSON fields, and a submit's body is the spec |

The client may send a refused command again because all its earlier attempts shared one sequence number of a session.

## Cost

Microseconds for each request, in three alternating runs. Three hosts ran in one process on three cores of an overloaded machine.

| Request | Before | After |
|---|---|---|
| Go client, sequential submit of 100 bytes | 852 to 1,326 | 1,058 to 1,312 |
| HTTP, the same | 917 to 1,511 | 976 to 1,510 |
| Go client, 1 MiB | 11,324 to 16,193 | 11,066 to 14,381 |
| HTTP, 1 MiB | 8,168 to 11,769 | 7,132 to 10,456 |
| Go client, burst of 40,000 submits | 5.1 to 6.5 | 5.6 to 8.9 |
| Go client, burst of 100,000 renewals | 1.9 to 2.2 | 2.7 to 4.0 |

A profile of `BenchmarkPipelinedRenewal` showed a `clientCall` on the heap and two further `time.Now` calls for each renewal. A renewal
now needs one of those calls and no such allocation. Three alternating runs of 1.5 million, on an overloaded machine:

| Version | CPU seconds of the process | Microseconds for each request | Bytes and allocations |
|---|---|---|---|
| Without preconditions | 13.3 to 13.9 | 4.1 to 4.9 | 641 to 693 in 4 |
| With a `clientCall` | 14.6 to 15.1 | 4.5 to 5.4 | 875 to 944 in 6 |
| Without it | 14.0 to 15.3 | 4.1 to 6.0 | 680 to 801 in 5 |

Two runs were faster and one slower, so only the gain in allocations is certain. Each reply still carries the clock, which the client
stores under a mutex. Submits are unchanged.
