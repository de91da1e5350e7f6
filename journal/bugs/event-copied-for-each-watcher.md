# A large event is copied for each watcher

- **Found by:** a model that tested watches.
- **Symptom:** One event of 6 MiB for 100 slow watchers raised a host's resident size to 0.9 GiB with `remote`, and to 1.7 GiB over HTTP.
- **Cause:** `encodeEvents` and `appendServerSentEvent` encode the whole event for each watcher, which holds that copy until it is written.
  No budget counts it.
- **Fix:** `remote` writes an event of 64 KiB or more from the shared memory. Over HTTP, `eventEncoder` encodes it in pieces, and writes each 64 KiB.
  A large key of a state stays shared until its watcher reads again. The bytes on the wire are unchanged.
- **Cost:** A watcher that is in such a write holds 64 KiB, and keeps its event alive after an eviction.
- **Tests:** `TestRemoteWatchersShareALargeEvent`, `TestHTTPWatchersShareALargeEvent`, `TestServerSentEventIsEncodedInPiecesAsItWouldBeAtOnce`.
