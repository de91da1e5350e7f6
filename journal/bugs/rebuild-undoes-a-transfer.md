# A rebuild of the catalog undoes a transfer of leadership

- **Found by:** a model that tested the operator's tools. 0.5.0 has it too.
- **Symptom:** Groups with leader zones were transferred to a host outside those. Within 8 s of `catalog rebuild`, they were back.
- **Cause:** A request for zones is identified by the catalog's current lineage and the version at which it was made. After a rebuild, the same request looked newer.
- **Fix:** A request with the known version is not new. A rebuilt catalog continues the versions of its copy, so a later request has another.
  Without a copy it has no zones, which the manual now says.
- **Cost:** After a rebuild without a copy, a request that gets the very version of the forgotten one does not end an earlier transfer before its term.
- **Test:** `TestTransferOutlastsARebuildOfTheCatalogUntilNewLeaderZones`.
