# Backups and directories did not record protocol version 7

Found by a model that tested the new version, before any release had it. `restore-group` accepted a backup with the scheduler's new snapshot format in a
cluster that could still be rolled back, after which that group served nothing. Release 0.5.0 also called such a backup valid, and its `recover` wrote to a finalized directory.

**Cause.** The version was only in the registry, which 0.5.0 checks only when it serves.

**Fix.** The host state and a backup's header have a required field, so 0.5.0 refuses both untouched. `RestoreGroup` requires the finalization that the backup has.

A second model found that a backup which overlaps the finalization had the new state under its old header. Such a backup now fails before its end. If the
catalog is silent, only the host's own knowledge decides that.

**Cost.** Until the finalization, a backup begins and ends with a read of the catalog, which waits an election timeout if that is down.

**Tests.** `TestBackupFailsIfTheUpgradeIsFinalizedMeanwhile`, `TestRestoreGroupOfAProtocol7BackupIsRefusedUnderProtocol6`, `TestUpgradeFromProtocol6`.
