# On a slow link, a reply of 60 kB always failed while one of 70 kB succeeded

Found by a model that limited a client's link to 128 kbit/s. Watches also restarted again and again.

**Cause.** Input counted against silence only within a frame above 64 KiB, or once a frame was complete.

**Fix.** Every read from the socket counts.

**Cost.** One clock reading for each read.

**Test.** `TestReplyBelowOneChunkArrivesOverAVerySlowLink`.
