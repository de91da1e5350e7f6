# A destroyed group kept its snapshot transfer

Found by the simulator, in seed 230009346 at 3c8ef8d. An empty replica was fetching a snapshot when its group was destroyed. The partial
file, and the space reserved for the rest, stayed until the suspended transfer expired.

**Cause.** Only the deletion of a log ended a transfer at once, and an empty replica has none. A replica drops a suspended
transfer only while it counts as removed, which in that seed had ended before the suspension.

**Fix.** An empty replica abandons its transfer when it learns of the destruction. This costs nothing. A host that learns only of the
group's successor still waits for the expiry.

**Test.** `TestDestructionEndsTheSnapshotStreamOfAnEmptyReplica`.
