# A host deleted the log of a group that nobody had destroyed

Found by a model that compared the fixes with the promises: a log is deleted only for a destroyed lineage, or for a newer committed
membership without its host. A rebuilt catalog did not know a group's hosts, and another group with that id was created and destroyed.
A voter of the first group then returned, and deleted its replica.

**Cause.** [A fix for `CreateGroup`](orphaned-first-entry.md) deleted a log without commands if its terms preceded those of a
destroyed group. That order does not prove a destruction. And such a log still holds a vote, which its group may need.

**Fix.** That rule is removed.

**Cost.** `CreateGroup` again waits for the holder of a log whose destruction the catalog has forgotten. Both cannot hold: a host stores
one replica for each id, and in both cases it has a log of an unknown lineage and a record that lists another one as destroyed. The only
evidence was in the lost catalog. A first version also required that no entry was known to be committed, but a voter may have missed that.

**Tests.** `TestDestroyGroupDeletesNoLogOfAForgottenGroupWithTheSameID`, `TestCreateGroupFinishesOnceTheReplicaOfAForgottenGroupIsDeleted`.
