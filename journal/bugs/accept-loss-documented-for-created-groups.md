# The runbook offered `accept-loss` for groups from `groups create`

- **Found by** a model that tested the recovery of sole voters.
- **Symptom.** `accept-loss --tombstones 5` succeeded, and the group stayed down.
- **Cause.** `recreateIfAccepted` takes the voters from `GroupConfig.InitialVoters`, as `AcceptDataLoss` documents. The runbook said only
  "initial voter", directly after an example with `groups create`.
- **Fix.** The runbook and the command's help name the limit and the commands for such a group. The behaviour is unchanged, so there is no new test.
