# A recovery of a destroyed group served again after a restart

- **Found by:** a model that tested `recover` on separate processes. Release 0.5.0 has it too.
- **Symptom:** Host 1 missed the destruction of a group, whose other voters were then lost. `recover` promoted its log, and it started before the catalog's survivor.
  It led for about a second, and halted. The id was created again. After a restart while it was cut off, host 1 acknowledged 305 writes beside the new group.
- **Cause:** A recovered replica waits for the catalog only until it has led once, and the later halt was only in memory.
- **Fix:** The host stores that halt in `OutdatedLineages`, as it does for [an outdated log](destroyed-group-serves-from-a-kept-replica.md). The finder proposed it.
  That alone failed in the rerun, with one acknowledged write: a sole voter can lead before the agent's first hint. So the loop now gets those lineages before any
  group starts, and halts such a replica in `StartGroup`.
- **Cost:** One write of the registry.
- **Test:** `TestRecoveryOfADestroyedGroupStaysHaltedAfterARestartWithoutTheCatalog`.

## The first start acknowledged writes

- **Symptom:** Until the recovered catalog answered, host 1 acknowledged 1,621 to 2,395 writes in three runs, and none when the survivors started together.
- **Cause:** A recovered replica leads without the catalog once it has had no leader for 3 ET, and every host has answered its inventory. The first condition was long true
  when the last survivor started, and that host announces a recovered catalog only after 2 ET. Its answer said nothing of the destruction.
- **Fix:** The request names the recovered lineages, and each host answers which of them its copy of the catalog shows as destroyed. Such a replica leads only if the
  catalog records it. Other groups still serve while the catalog is down. The original case now commits nothing.
- **Cost:** About 30 bytes for each recovered group in a request of the inventory, and one lookup on each of the catalog's hosts. A host of 0.5.0 does not answer that field.
- **Rejected:** Waiting for the catalog, since recovered groups serve without it. Counting the 3 ET from the end of the inventory was written and removed: it delays
  every recovery without a catalog, and proves nothing if the catalog stays down. It would cover only a power loss of all copies before they have stored their commit index.
- **Tests:** `TestRecoveryOfADestroyedGroupAcknowledgesNoWriteBeforeTheCatalogAnswers` and `TestRecoveryOfADestroyedGroupAcknowledgesNoWriteWhileTheCatalogIsDown`.

## Smaller gaps, which a second model found

| Gap | Result |
|---|---|
| A learner or non-voter of the destroyed group neither halted nor was deleted, so `groups create` waited after the halted replicas were deleted | It halts like a voter. `TestDeletionOfTheHaltedReplicasFreesTheIDOfARecoveredDestroyedGroup` |
| The halt's error advised `backup --allow-stale`, which omits a destroyed group [on purpose](stale-backup-saves-destroyed-group.md) | The error says so |
| The halt is visible about 1 ms before it is durable, and the replica served again after a power loss in between | A replica that has not led repeats its inventory at each start, so this needs the case below. Delaying the halt would only acknowledge more writes |

## What remains

If no host that the replica waits for has a copy of the catalog with the destruction, it serves until the catalog answers and the halt is stored. That takes `--skip-hosts`,
or a copy on a host of 0.5.0. `groups create` on other hosts does not wait for it after a destruction without `--force`, so both groups can serve meanwhile.
If no survivor has stored the destruction, nothing can show it. `TestRecoveryOfADestroyedGroupAcknowledgesNoWriteWithoutAWitness` and
`TestRecoveryDoesNotReviveAGroupWhoseDestructionNoSurvivorHasStored` are expected to fail.
