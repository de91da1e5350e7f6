# A decommission neither finishes nor is refused

Found by a model that tested the catalog. Open; no fix was tried. `decommission ID --cancel` ends the decommission.

| Trigger | Cause, from reading | Test, expected to fail |
|---|---|---|
| A pinned group of the host has no majority, and no group is managed | Hosts are probed only while the placement job is active, so the check takes the silent ones for live | `TestDecommissionIsRefusedIfAPinnedGroupHasNoMajority` |
| The host is the catalog's last voter, and no other host votes in a group | The catalog moves only to such hosts, and the check looks only at the other groups | `TestDecommissionOfTheLastCatalogVoterFinishesOrIsRefused` |
| Concurrent calls leave fewer hosts than voters | Each caller checks the state before the others' commands. A check when the command is applied would change the catalog's rules | None. Three concurrent calls on five hosts showed it in 19 of 20 runs, which is not deterministic |
