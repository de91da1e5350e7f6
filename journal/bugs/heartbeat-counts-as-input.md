# A heartbeat keeps a stalled connection open

- **Found by:** a model that repeated the tests. `TestCallEndsAlthoughItsStalledConnectionHasAWatch` failed in about one of 500 runs.
- **Cause:** The client's reader marked any read as input. A check of the monitor before the heartbeat was decoded reset the silence, for up to 3 ET more.
- **Fix:** The first read of a reply counts only once it has been decoded.
- **Cost:** None.
- **Test:** That test. With a delay in the reader it failed 64 of 90 runs, and none of 180 with the fix.
