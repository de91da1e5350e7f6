# One lost disk stops the catalog of an unfinished restore (open)

- **Found by:** two models that tested restores. fd99a5c ended unhealthy in their script too.
- **Symptom:** Four of five restored hosts ran, and one of them lost its disk. The catalog had no majority afterwards, also once all hosts
  ran. The groups kept committing.
- **Cause:** The catalog had only hosts 1 and 2 as voters, while hosts 3 and 4 waited for the late voter of their group.
- **Failed attempt:** The catalog was founded only once every known host answered. The test passed, but
  `TestRestoredClusterFillsItsCatalogWithoutInit` and `TestUpgradedClusterFillsItsCatalogWithoutInit` failed: without a catalog, a host that
  never starts cannot be declared lost.
- **Why it is open:** Hosts 3 and 4 must not vote until their check for a repeated restore has ended, and no choice among two hosts survives the
  loss of either. `catalog rebuild` is the runbook for that state.
- **Rejected on paper:** An automatic rebuild cannot tell the lost disk from a volume that is not mounted, and the rebuilt catalog awaits that volume.
- **Not built:** A restored directory has no replica of the catalog, so a repeated restore brings back none of its votes, and hosts 3 and 4 could vote in it
  at once. But `peer.Table.IsVerifying` stops every group, the batched heartbeats and the agent's registration together, and the catalog adds only registered hosts.
- **Test:** `TestCatalogOfARestoreSurvivesALostDiskWhileAHostIsLate` is expected to fail. It passes if host 1 only restarts.
