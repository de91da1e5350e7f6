# A destroyed group served again from its kept replicas

Found by a model that tested [the origin of lineages](lineages-related-by-chance.md), on separate processes.

**Symptom.** fd99a5c recovered a group on one of three hosts. After the upgrade the group was destroyed, and the two lost hosts returned. They
elected a leader and acknowledged writes, also beside a restored successor. `recover` on one of them revived the group in the catalog.

**Cause.** That recovery had kept no origin, so the hosts no longer deleted their replicas. Nothing halted them instead: a rejected report
halted a replica only while the catalog recorded another group. A forgotten group whose successor was destroyed served for the same reason.

**Fix.** A replica halts and keeps its data if its term is a jump below that of a destroyed record. With adjacent counters, which used to
delete it, it halts on the catalog's first answer. Otherwise it waits for the answer to its report, because a stale record could lack a
restored group, whose snapshot has the backup's terms. That answer is stored in the registry, so the halt outlasts a restart without the catalog,
as the deletion did. A recovered replica compares the term from before its promotion, and is not reported. `Apply` is unchanged.

**Cost.** `recover` no longer revives a forgotten group whose successor was destroyed. `backup --allow-stale` and `restore-group` do.

**Tests.** `TestMajorityThatIsOlderThanADestroyedGroupServesNothing`, `TestOutdatedMajorityServesNothingAfterARestartWithoutTheCatalog` and
`TestRecoveryDoesNotReviveAnOutdatedReplica`.
