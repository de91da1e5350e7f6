# Two overlapping rebuilds founded two catalogs

Found by a model that tested the catalog. Both succeeded, and the second catalog refused the emptied hosts that had joined the first.

**Cause.** Among equal copies, each rebuild preferred its own caller as the founder.

**Fix.** The callers learn of each other in their censuses. They prefer the founder that one has selected, or else the lowest caller.

Always taking the lowest host was simpler, but made a single rebuild depend on one more host, which an existing test stops after the census.

**Cost.** Two optional fields in the census. A caller of an earlier release still prefers itself.

**Test.** `TestOverlappingRebuildsFoundOneCatalog`.
