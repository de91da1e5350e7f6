# The runbook's advice failed after a restore onto a minority of the peers

- **Found by** a model that tested the operator's tools. fd99a5c behaves the same.
- **Symptom.** Three of seven hosts were restored with `--voters`, and started with their usual `--peers`. No catalog formed, so the
  `hosts declare-lost` of the runbook timed out.
- **Cause.** A host in a minority of the hosts that it knows founds no catalog, so that a partition causes no second one.
- **Change.** Only the runbook, which now says to list the kept hosts in `--peers`. The tester checked that on real processes.
