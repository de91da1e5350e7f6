# A batch that expired while open left calls counted for ever

Found by a model that read the core, and confirmed by a unit test only. It needs a pause of an election timeout while a batch waits
for its round. `TakeCallCount` then stayed too high until a restart.

**Cause.** The expiry forgot the batch, but its stream kept adding records to it. Nothing subtracted those from `undecidedCount`.

**Fix.** `TickBatches` seals such a batch before it expires. There is no cost.

**Test.** `TestBatchThatExpiresWhileOpenLeavesNoCallCount`.
