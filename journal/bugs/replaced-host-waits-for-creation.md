# A replaced host waited for a creation that had finished

- **Found by** the simulator, with seed 91054482 at 3c8ef8d. It was not shown on real processes.
- **Symptom.** A host kept an empty replica, and asked the catalog for news for ever.
- **Cause.** The host had enrolled for a managed group, and the catalog then chose other voters. The record no longer named the host,
  so no answer included it.
- **Fix.** While a host waits for a requested group, its periodic request names that group.
- **Cost.** One more record in each such answer for each pending group of the host.
- **Test.** None. That seed passes with the fix. A script that cuts off an enrolled host also passed without it.
