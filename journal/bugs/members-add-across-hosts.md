# `members add` unpinned changed groups, and found no address in a large cluster

Found by a model that tested the catalog.

**Causes.** With `--all-groups --no-wait` the command also asked the new host, whose empty replicas failed. That failure replaced
the earlier host's success, so the command unpinned the groups, and the cluster undid the change. And the command required every
listed host to know the new member's address, which in a large cluster a host fetches only when it needs it.

**Fix.** A failure no longer counts for a group in which an earlier host has committed the change of members, or may have. An
address in the catalog is enough.

**Cost.** One request for the cluster's description if a host lacks the address.

**Tests.** `TestGroupThatOneHostHasChangedStaysPinnedIfAnotherFails`, `TestMemberIsAddedIfOnlyTheCatalogHasItsAddress`.
