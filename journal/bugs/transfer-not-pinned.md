# Balancing undid a transfer

Found by a model that tested the core, and by a review. `TransferLeadership` to the current leader, called on a follower,
succeeded, and balancing then moved the leadership. So did a transfer during a step-down to the same host.

**Cause.** A follower sent no request if the target already led, so the leader never learned that a caller had chosen it.

**Fix.** The follower always sends the request. A call repeats it in each term, which also covers the step-down.

**Cost.** One more message for each call. Its loss was [another bug](lost-transfer-request.md).

**Tests.** `TestTransferToTheLeaderOnAFollowerPinsIt` and `TestTransferDuringAStepDownToTheSameHostPinsIt`.
