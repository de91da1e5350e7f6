# A backup forgot a group that was destroyed while it looked for its source

Found on real processes by a model that tested the operator's tools.

**Symptom.** One host is paused, a backup starts, and groups are destroyed before it has chosen their sources. After a restore,
`InitialVoters` creates those groups again, and they serve an empty state.

**Cause.** The list of omitted ids is computed before the sources are chosen, so it lacks every selected group. The gatherer then dropped the
destroyed groups from the list of present ones too. A destruction during the copy was handled correctly.

**Fix.** The header lists every selected group, and a destroyed one gets the same record as after a destruction during the copy.
The format is unchanged. Adding the ids to the omitted ones was rejected: that list is absent before a finalization, and has a size limit.

**Cost.** About 12 bytes for each such group.

**Test.** `TestGroupThatIsDestroyedBeforeABackupHasItsSourceIsNotCreatedAgain`.
