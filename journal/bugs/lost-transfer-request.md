# A transfer to the current leader succeeded although its request was lost

Noted by the model that wrote [the previous fix](transfer-not-pinned.md). Balancing could then move that leadership.

**Cause.** On a follower, the call ended as soon as it had sent the request.

**Fix.** The follower sends a read request in the same frame, waits for its answer, and repeats both until then. Meanwhile every read
request carries the transfer request, because a later answer can replace an earlier one. Leaders of earlier releases answer too.

**Cost.** Such a call takes as long as a read, and times out if the leader has no majority.

**Limit.** A call that has asked another leader for the handover does not wait. Both its requests would have to be lost, and the target elected anyway.

**Test.** `TestTransferToTheLeaderWaitsUntilItsRequestHasArrived`.
