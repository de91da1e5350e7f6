# A host that was declared lost cannot serve its recovered group

Found by a model that tested the operator's tools. `recover` succeeded as the runbook said, but every peer refused the host.

## Cause

A declaration excludes the directory, and `recover` does not change when that joined the cluster.

## The refusal

`recover` fails without a change if a host that is not lost would refuse a survivor. Two facts show that:

- Another survivor has stored the declaration. Its report carries that, and the planner applies the rule of the handshake.
- The directory has stored its exclusion, and a voter of its catalog is neither lost nor a survivor. Requiring a majority of those voters
  was wrong, because each refuses by itself. Voters that have left the catalog since, and are lost too, must be named in `--lost`.

**Tests.** `test/integration/recover_excluded_host_test.go`.

## Without either fact

A directory that has not run since the declaration cannot know of it, so the command succeeds, and the host halts at its first handshake.
Asking the catalog first would make an offline command depend on a running cluster. Readmitting the directory would also readmit its other replicas,
whose groups the cluster may have created again. That needs a command
of the catalog, and was not tried. The data is kept, and the runbook saves it with `backup --allow-stale` and `restore-group`.

The other survivors [keep their logs](recovery-deletes-surviving-entries.md), so a repeated `recover` can also promote those.
