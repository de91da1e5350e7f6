# A destroyed group kept its snapshot transfer

Found by the simulator, in seed 230009346 at 3c8ef8d. An empty replica was fetching a snapshot when its group was destroyed. The partial
file, and the space reserved for the rest, stayed until the suspended transfer expired.

**Cause.** Only the deletion of a log ended a transfer at once, and an empty replica has none. A replica drops a suspended
transfer only while it counts as removed, which in that seed had ended before the suspension.

**Fix.** An empty replica abandons its transfer when it learns of the destruction. This costs nothing. A host that learns only of the
group's successor still waits for the expiry.

**Test.** `TestDestructionEndsTheSnapshotStreamOfAnEmptyReplica`.

## A transfer that began after the news

A sweep with frequent destructions found the other order, in 1 of 35,000 runs. A leader that had not heard of the destruction made its
offer after the empty replica had. That offer clears the mark of the removal, so the transfer stayed for 300 ET.

**Fix.** A suspended transfer is dropped while the catalog lists its group as destroyed. Refusing the offer would be wrong, since it may be
from a successor that adds the host without the catalog.

**Cost.** Such a successor's transfer starts again after an interruption, until the host has its record.

**Test.** `TestSnapshotStreamThatBeginsAfterTheDestructionIsNotKept`.
