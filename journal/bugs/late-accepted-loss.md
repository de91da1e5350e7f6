# A queued `accept-loss` created a group beside the one that had returned

Found by a model that followed up leads. The request waited while the catalog was down. The volumes returned, and the group moved.
The request then committed, the former members enrolled, and both groups committed entries.

**Cause.** Nothing canceled the call, and the record had the same generation and lineage.

**Fix.** The call ends when the host finds data of the group. A request that has been sent can still commit, so it carries an id that
names the host, and that host enrolls only while its acceptance covers the group. Running members report again when a request replaces
their record. A condition in the command would have made two releases apply it differently.

**Cost.** If the data that was found does not report, the id stays pending until `groups create`.

**Test.** `TestAcceptedLossCreatesNothingOnceTheGroupHasReturned`.
