# After an outage, clients keep dialing the hosts that are still down

- **Found by:** a model that tested the scheduler and timers.
- **Symptom:** Five hosts lost their peers for 20 s, and three got them back. Some of 300 clients asked only the other two for up to 27 s,
  so 2 to 13 live workers expired in each run.
- **Cause:** The outage raises `parallelDials.delay` to 4 to 8 election timeouts, and only a prompt success resets it. Idle connections are
  closed meanwhile, and the next dial shares its round-robin cursor with the requests, so it can return to a host that has just failed.
- **Fix:** None yet, and none was tried. Dialing the replica whose last attempt is oldest should remove the cause.
- **Test:** `TestClientsFindTheMajorityAfterAnOutage` is expected to fail, and passes without the outage. The backoff is random: 4 to 14 of
  150 clients were affected in 12 runs, so it has 200. It counts attempts, because only about one client in a hundred waits for a whole
  lease.
