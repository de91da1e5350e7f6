# A decommission neither finished nor was refused

Found by a model that tested the catalog.

| Trigger | Cause | Fix |
|---|---|---|
| A pinned group of the host has no majority, and no group is managed | Hosts are probed only while the placement job is active, so the check took the silent ones for live | The caller probes the voters and the destinations of the planned moves first |
| The host is the catalog's last voter, and no other host votes in a group | The catalog moved only to such hosts | Its last voter is replaced by any active host that is not vacated. Without one, the call is refused |
| Concurrent calls leave fewer hosts than voters | Each caller checked the state before the others' commands, and only its own host's groups | The check includes the groups of hosts that leave already. It is repeated once the request has been applied, and the later request withdraws itself |

**Cost.** One round of probes if none of the groups is managed, or one election timeout if a probed host is silent. A caller that
cannot reach a group's majority is refused, even if the catalog's leader can. A request that withdraws itself has been in force for
one exchange, in which a move may have begun. If its caller ends just then, the decommission stays until `--cancel`.

**Tests.** Those in `test/integration/decommission_refusal_test.go`.

**Rejected.** A check when the command is applied would make hosts of two releases diverge.
