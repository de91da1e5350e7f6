# `ProposeOnce` confirmed other data under a used sequence number

Found by a model that tested sessions, with commands that end in their own CRC-32C. The second call got the first one's value in place of `ErrSequenceReused`.

**Cause.** A session identified a command by its CRC-32C, which is the same for all such commands.

**Fix.** Once protocol version 7 is finalized, a command's entry has a flag, and the session stores its CRC-32C XOR its CRC-32. A retry may differ
from its original in that flag, so either value identifies a duplicate. The snapshot's format is unchanged.

**Rejected.** SHA-256 for each command on each replica: the guard is for a caller's mistake, and the record has 32 bits. A hash that is local to a replica: a snapshot would lose it.

**Cost.** A second CRC for each session command. Before the finalization the guard is as it was. Commands that end in both checksums were not tested.

**Tests.** `TestReusedSequenceIsRefusedForCommandsThatEndInTheirChecksum`, `TestRetryAcrossTheFinalizationIsADuplicate`.
