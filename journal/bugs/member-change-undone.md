# A `members` change without the catalog was undone

Found by a model that tested the catalog. `members add` exited with 0, and the cluster removed a voter once the catalog was back.

**Cause.** Only the catalog could record a pin, and the change proceeded without one.

**Fix.** After the change, the admin handler defers the pin, through an internal hook. The host stores the pin and passes it to the group's other members.
Each sends it in the same command as its report, so the placement job never sees the change without it. The action is the
existing one, and a later placement voids it.

**Cost.** A field of the registry, and a message that earlier releases ignore. If the catalog returns during
the change, [one move may be recorded before the pin](deferred-pin-lost.md). If the host has restarted during
the outage, the command does not list the group as pinned. The first version [undid later placements](deferred-pin-undoes-placement.md).

**Tests.** Those in `test/integration/admin_pinning_test.go`.

**Rejected.** A refusal would break the rule that membership changes need no catalog.

**Superseded.** [The pin is now part of the change](../manual-changes.md), which replaces this mechanism and closes its remaining cases.
