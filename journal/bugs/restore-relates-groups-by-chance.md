# A restore took unrelated groups for related ones by chance

- **Found by** a model that repeated the tests: `TestRestoreRefusesAnUnrelatedGroupWithTermsFromTheClock` failed in 1 of 500 runs.
- **Symptom.** Given backups of two clusters with the same group id, `restore` chose the group with the higher term instead of refusing.
- **Cause.** A group continued another if its term had jumped, and its lineage's 16-bit counter was 1 to 64 higher. That holds for 1 of 1,024
  random counters.
- **Fix.** The backups' headers count too. A cluster with a drawn incarnation began empty, and `restore-group` draws a new lineage. So its groups
  continue only those with the same cluster id and incarnation.
- **Cost.** None. The formats are unchanged.
- **Test.** `TestInitializedClusterContinuesOnlyItsOwnGroups`.

**What remained.** All restored and upgraded clusters have one incarnation, and a backup of 7fc4405 has none. Nothing records from which cluster they
came, so only the counters decided if such a cluster had the higher terms. [The origin](lineages-related-by-chance.md) fixed that. It is the
second option below, with a recovery that keeps those bits.

| Option | Why it was rejected, on paper |
|---|---|
| Refuse all backups of two clusters | A backup of a restored cluster could not be combined with one of its source, which `TestRestoreRefusesUnrelatedGroupsWithOneID` requires |
| Put a hash of the source into the restored lineage | It takes bits that separate restores from different backups, and the next recovery overwrites it |
| Store the source clusters in the directory and in backups | It changes two formats, hosts that join later must learn the list, and existing clusters have none |
