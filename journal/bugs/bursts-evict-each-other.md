# Bursts of many clients kept evicting each other's sessions

- **Found by:** a model that tested the clients.
- **Symptom:** 300 scheduler clients sent 600 submits each to one healthy group. A request took 7 to 13 attempts, and about 6% failed
  after 10 s.
- **Cause:** Each client asked for four slots for every waiting call, up to 4,096 of the group's 65,536. Its registration evicted
  sessions with commands in flight, whose clients asked for as much again.
- **Fix:** A window grows beyond 256 only after the session has finished as many calls as the new window has slots. An eviction lowers
  that threshold to a quarter of the evicted window, so the windows shrink until they fit.
- **Cost:** A lone burst needs about ten more round trips to reach a window of 4,096. An evicted client needs about five for each step
  of growth, even if it was idle when it was evicted.
- **Tests:** `TestBurstsOfManyClientsDoNotKeepEvictingEachOther`, `TestSessionWindowShrinksAfterAnEvictionAndRecovers`.
- **Rejected:** Another eviction rule in the table would make old and new hosts diverge. A fixed window of 256
  [starves renewals](submit-burst-starves-renewals.md).
