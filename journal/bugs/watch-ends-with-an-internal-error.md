# A watch ended with `ErrCompacted` instead of its context's error

- **Found by:** a model that tested hosts under a flood. Of 32,000 watches that resumed at an evicted cursor with a timeout below 1 ms, 63 to 96 did so.
- **Cause:** Once its context had ended, `Group.WatchEvents` yielded the last error of its watcher, also one after which it would have started over.
- **Fix:** It yields the context's error then, as the remote client does. That has no cost.
- **Test:** `TestWatchEndsWithItsContextsErrorDuringAReset`.
