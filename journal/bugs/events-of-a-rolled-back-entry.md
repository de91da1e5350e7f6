# Watchers got the events of an entry that was rolled back

- **Found by** a model that tested the suspects of a code review. The manual had admitted it, and asked programs to emit their events last.
- **Symptom.** `Apply` emitted an event and then called `Batch.RollBackEntry`. A watcher then had a key that the state lacked.
- **Cause.** `pebblestore` could not reach the entry's emitter.
- **Fix.** `RollBackEntry` calls the new `Entry.DiscardEvents`. That appends a marker, so it takes constant time, and the pass that numbers
  the events drops those before it.
- **Rolling upgrade.** A host of 0.5.0 still publishes those events. A discarded event therefore uses up its ordinal. Otherwise a watcher
  that moved from an old host to a new one in the middle of an entry would skip an event that follows the rollback.
- **Rejected on paper.** Buffering the events in `pebblestore`, through `WithEventRecorder`, needs no new API. But it copies each event twice,
  also for a store that nobody can watch, and cannot keep the ordinals.
- **Cost.** One copy of the `Entry` for each command. Not measurable beside the batch.
- **What remains.** The recorder of `WithEventRecorder`, which only tests use, is called at once and so sees discarded events too.
- **Tests.** `TestWatcherGetsNoEventOfARolledBackEntry`, `TestDiscardedEventsAreDroppedAndKeepTheirOrdinals`.
