# A slow `ListState` ends its own watch

- **Found by:** a model that tested watches.
- **Symptom:** Under 20 writes a second, a remote watch whose `ListState` took 1.2 s got neither its state nor an error. The hosts listed it
  34 to 51 times in 60 s.
- **Cause:** The listing blocks `Apply`, which delays the freshness barrier, so `checkFreshness` ends all watches of the replica as stale.
  It adapts only to barriers that succeed while a watch is left.
- **Fix:** None yet, and none was tried. Checks during a listing should not count.
- **Test:** `TestSlowListingDoesNotEndItsOwnWatch` is expected to fail, and passes with a listing of 20 ms. It runs in real time. A version
  in `synctest` hung, since closing a watcher waits for its listing on a mutex, which stops the virtual clock.
