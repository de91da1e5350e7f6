# A start deleted the only copy of a damaged log

- **Found by** a model that reviewed the known issues.
- **Symptom.** Damage shortened a sole voter's log, and the old files were quarantined. A start on a copy of the directory, or a nearly full
  volume, then deleted them. An offline `recover` acknowledged the loss without quarantining the snapshot files, so the next start deleted those.
- **Cause.** Nothing recorded whose data the files held, so every loss replaced the earlier quarantine.
- **Fix.** The file `quarantine` lists the files and their groups, each with its lineage and the highest position in any valid record. The host
  releases a group when it is refilled, has moved on without this host, or is destroyed. Files go only when no group is left.

| Option | Result |
|---|---|
| Take the highest position from the replay or the salvage | Rejected on paper. Both skip a frame with a damaged header, and a relocated idle group can lie in one frame. The scan searches for valid record checksums instead, and recovers nothing |
| Store it in the hard state | Rejected on paper. A group can be absent from the rebuilt log, and a new field needs a finalized upgrade. Earlier releases ignore the separate file |
| Release a group when its replica votes again, or is deleted | Rejected. `recover` causes both, and may have given up the quarantined entries. Without the comparison of lineages, `TestRefillFromARecoveredGroupKeepsTheQuarantinedLog` fails |
| Keep the files of failed rebuilds too | Rejected on paper. A restart loop on a nearly full volume would fill it |

**Cost.** A start after damage reads each segment file twice more. A kept quarantine can leave a host full; its warning names the command that deletes it.

**Limits.** Files that an earlier release has quarantined have no recorded position, and are kept until the operator deletes them. So are those
of a replica that was removed by hand and whose log ends after its removal.

**Tests.** `quarantine_test.go` in `internal/wal`, `internal/storage` and `test/integration`.
