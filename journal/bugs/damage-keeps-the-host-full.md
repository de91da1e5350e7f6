# One damaged byte kept a host full

Found by a model that tested the storage, in two forms.

| Cause | Fix | Cost | Tests |
|---|---|---|---|
| Nothing deleted the quarantined copy of a damaged log | The host deletes it when commands have no headroom left, [unless it may be the last copy](start-deletes-the-quarantine.md), and logs that | Those files are then gone for manual inspection | `TestQuarantinedFilesDoNotKeepAHostFull` |
| Segments retire in order, and a stopped group never replaces its damaged record | On a scarce volume the record is declared lost. The metadata first stores a loss that this run cannot acknowledge, and drops it once the record is replaced | The log grows until space is scarce. A restart before the repair reports damage, as it did | `TestDamagedRecordOfAStoppedGroupPinsNoSegments`, `TestDamagedRecordIsDeclaredLostOnAScarceVolume` |

A record whose read fails with `EIO` is never declared lost, because that error may be transient.
