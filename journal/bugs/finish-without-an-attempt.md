# A finish without an attempt ended a later assignment

A worker lost its lease, got the same task again, and then reported the end of its first run. Assignments have attempt numbers, but
`FinishTask` and `AppendFinishTask` take none, and released programs call them.

| Option | Result |
|---|---|
| Refuse every finish without an attempt | Breaks every released worker |
| Remember the attempt in `GetWorker` and `GetTask`, and add it in `FinishTask` | Missed a worker that had three assignments of one task, and every request through `Do` or `Send` |
| **Remember and add it where every request and reply passes** | Chosen. `TestRequestsOfDoAndSendDoNotFinishALaterAssignment` fails with the second option |

A client that has not read the assignment has no fact to add, and neither has a client of an earlier release. The manual states that limit.
