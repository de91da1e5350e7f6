# A host was called unknown without an answer of the catalog

Found by a model that tested the clients. While the catalog had no majority, the admin API answered 404 for a registered host.

**Cause.** Both callers of `checkHostKnown` turned each of its errors, also a timeout, into "not found". It and its twin in the
command also took a partial description of the cluster for a complete one.

**Fix.** Only a complete answer that lacks the host gives 404. Anything else gives 503, and changes nothing.

**Cost.** A mistyped id is reported as such only while the catalog is available.

**Tests.** `TestAdminCallsNoHostUnknownWithoutTheCatalog`, `TestCommandCallsNoHostUnknownWithoutTheCatalog`.
