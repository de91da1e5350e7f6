# Replicas kept serving although they knew that their states differ

Found by a model that checked the arguments for [the remaining losses](../remaining-losses.md).

**Symptom.** Three voters have three hashes, or two running voters have two. Each logs an error, and keeps answering from its own state, for good.

**Cause.** Only a majority for another hash had a consequence for calls.

**Fix.** A replica refuses reads, `WaitApplied` and commands while it has an objector: a voter whose hash has as many voters as its own, in a check without a
majority. The refusal is retryable, and `Status.Err` names the remedy. The replica still votes, applies, hashes, transfers its leadership, changes the
membership and supplies a backup of its log. So a returning voter, a rebuild or the objector's removal ends the refusal by itself.

| Option | Result |
|---|---|
| Halt, as after a verdict | Rejected on paper. A halted replica computes no hash, so a returning third voter could not confirm the correct one |
| Refuse only reads | Rejected on paper. A command's value comes from the state too |
| Refuse in the catalog too | Rejected on paper. One disputed group would then stop the operations on all others |

**Cost.** One atomic load for each call. A group with one voter down and one diverged no longer serves, although one of its answers was right. That is no healthy
majority: a correct majority that runs always confirms its members.

**What remains.** Calls that were admitted before the check. The objection is in memory, so a restarted replica serves until its next check, which it requests at once.
If the objector is down by then, it keeps serving. That is also how an operator ends a dispute whose objector is lost.

**Tests.** `TestReplicasWithoutAMajorityOfHashesRefuseCallsUntilTheirRebuild`, `TestDisputedReplicaServesAgainOnceAThirdVoterConfirmsIt`.
