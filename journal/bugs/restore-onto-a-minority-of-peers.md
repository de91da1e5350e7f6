# The runbook's advice failed after a restore onto a minority of the peers

- **Found by** a model that tested the operator's tools. fd99a5c behaves the same.
- **Symptom.** Three of seven hosts were restored with `--voters`, and started with their usual `--peers`. No catalog formed, so the
  `hosts declare-lost` of the runbook timed out.
- **Cause.** A host in a minority of the hosts that it knows founds no catalog, so that a partition causes no second one.
- **First change.** Only the runbook, which said to list the kept hosts in `--peers`.
- **Fix.** Restored groups now wait for every host, so the command has to work. A restored host on which `DeclareHostLost` is waiting
  founds the catalog even in a minority. A second catalog is safe, and only costs a second fill.
- **Test.** `TestRestoredGroupServesOnceTheSilentHostsAreDeclaredLost`.
