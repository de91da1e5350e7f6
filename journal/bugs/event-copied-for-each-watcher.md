# A large event is copied for each watcher

- **Found by:** a model that tested watches.
- **Symptom:** One event of 6 MiB for 100 slow watchers raised a host's resident size to 0.9 GiB with `remote`, and to 1.7 GiB over HTTP.
- **Cause:** `encodeEvents` and `appendServerSentEvent` encode the whole event for each watcher, which holds that copy until it is written.
  No budget counts it.
- **Fix:** None yet, and none was tried. The shared data should be written in chunks.
- **Test:** `TestRemoteWatchersShareALargeEvent` and `TestHTTPWatchersShareALargeEvent` are expected to fail: 64 blocked watchers add about
  90 times the event's size to the live heap. They pass if the watchers have another key.
