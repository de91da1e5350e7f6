# Moves to a new host filled its volume

Found by a model that tested the operator's tools. A decommission or a repair right after a host's start moved more to it than fitted.

**Cause.** A host first reports its space one ET after its start, and the planner took no report for unlimited space.

**Fix.** No move goes to a host before that report. A decommission waits up to 4 ET for it, so that it can still be refused.

**Cost.** Moves to a new host begin about one ET later.

**Tests.** `TestDecommissionWaitsForTheDiskSpaceOfANewHost` and `TestRepairWaitsForTheDiskSpaceOfANewHost`.
