# `members replace` without the catalog left a group two voters

Suspected by a model that tested the operator's tools, and confirmed on nine processes.

**Symptom.** With the catalog down, `members replace 9 8` on a managed group of hosts 7, 8 and 9 exited with 0. The group stayed pinned
with two voters. With the catalog, the command [is refused](replace-races-with-move.md).

**Cause.** The check read only the catalog's records. The first report named a restarted host, but no restart is needed.

**Fix.** Without the catalog, the host checks its replica's membership. It admits the command during a change of members, because both
hosts vote in the last step of a replacement, and a caller may repeat it then.

**Cost.** The refusal also covers pinned groups, since a host without the catalog cannot tell them from managed ones. It names
`members remove`, which has the same effect.

**Test.** `TestReplacementByAVoterIsRefusedWithoutTheCatalog`.
