# `members add` unpinned changed groups, and found no address in a large cluster

Found by a model that tested the catalog.

**Causes.** With `--all-groups --no-wait` the command also asked the new host, whose empty replicas failed. That failure replaced
the earlier host's success, so the command unpinned the groups, and the cluster undid the change. And the command required every
listed host to know the new member's address, which in a large cluster a host fetches only when it needs it.

**Fix.** A failure no longer counts for a group in which an earlier host has committed the change of members, or may have. An
address in the catalog is enough.

**Cost.** One request for the cluster's description if a host lacks the address.

**Tests.** `TestGroupThatOneHostHasChangedStaysPinnedIfAnotherFails`, `TestMemberIsAddedIfOnlyTheCatalogHasItsAddress`.

**Still open.** Without the catalog, the change succeeds but pins nothing, and is undone later
(`TestMemberThatIsAddedWithoutTheCatalogStaysAVoter`). A refusal would break the rule that membership changes need no catalog, so
the pin would have to be stored and sent later. That was not tried. Every member would have to store it, and withhold its
report until the pin has committed, because the catalog records a removal on the first report and never withdraws a move.
