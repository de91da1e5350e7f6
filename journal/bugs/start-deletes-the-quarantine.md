# A start deleted the only copy of a damaged log

- **Found by** a model that reviewed the known issues.
- **Symptom.** Damage shortened a sole voter's log, and the old files were quarantined. A start on a copy of the directory, or a nearly full
  volume, then deleted them. An offline `recover` acknowledged the loss without quarantining the snapshot files, so the next start deleted those.
- **Cause.** Nothing recorded whose data the files held, so every loss replaced the earlier quarantine.
- **Fix.** The file `quarantine` lists the files and their groups, each with its lineage and the highest position in any valid record. The host
  releases a group when it is refilled, is stored by a majority without this host, has moved on, or is destroyed.
  Files go only when no group is left.

| Option | Result |
|---|---|
| Take the highest position from the replay or the salvage | Rejected on paper. Both skip a frame with a damaged header, and a relocated idle group can lie in one frame. The scan searches for valid record checksums instead, and recovers nothing |
| Store it in the hard state | Rejected on paper. A group can be absent from the rebuilt log, and a new field needs a finalized upgrade. Earlier releases ignore the separate file |
| Release a group when its replica votes again, or is deleted | Rejected. `recover` causes both, and may have given up the quarantined entries. Without the comparison of lineages, `TestRefillFromARecoveredGroupKeepsTheQuarantinedLog` fails |
| Release a member's group only after its refill | The first design, and a deadlock. With 549 MiB of log on an 800 MiB volume, 9 of 1,200 groups had no space for their entries, so the files stayed and the host stayed full |
| Release a caught-up replica before its promotion | A wrong guess at that cause: those replicas had commit index 2, and their quarantined logs ended at 5 |
| Compare with the leader's commit index | Rejected on paper. This host's lost copy may have been part of that majority. The leader's redundancy check, which `CheckSafeToStop` uses, excludes this host |
| Keep the files of failed rebuilds too | Rejected on paper. A restart loop on a nearly full volume would fill it |

**Cost.** A start after damage reads each segment file twice more. A kept quarantine can leave a host full; its warning names the command that deletes it.

**Limits.** Files that an earlier release has quarantined have no recorded position, and are kept until the operator deletes them. So are those
of a replica that was removed by hand and whose log ends after its removal.

**Tests.** `quarantine_test.go` in `internal/wal`, `internal/storage` and `test/integration`.
