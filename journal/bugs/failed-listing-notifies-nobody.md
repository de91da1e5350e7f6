# A watch stayed silent for ever if its listing failed

Found by a model that tested watches. A tenth of 100 watches that began together got no event, and neither did any whose `ListState` returned an error.

**Cause.** A watcher counts as notified while its state is listed, and only a success undid that. So the end after a refusal or an error notified nobody. The hub's tests polled.

**Fix.** One function ends every listing, and sends the notification that was held back.

**Cost.** None.

**Test.** `TestWatcherIsNotifiedOfAFailedListing`.
