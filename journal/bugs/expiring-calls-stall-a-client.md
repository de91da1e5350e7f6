# Calls with timeouts stalled a client for good

- **Found by:** a model that tested the clients.
- **Symptom:** After one outage of 1.5 s, a client with 5,000 calls a second and timeouts of 1 s committed a quarter of them, and
  did not recover. After the eviction of its idle session it committed almost none, even without a fault. No release had this.
- **Cause:** In a backlog, the calls that get sequence numbers are about to expire. One that expired in flight made the client
  [drain and replace its session](late-copy-on-shared-client.md), so each window took three commits, and the backlog stayed.
  The replacement [kept the window](unknown-calls-abandon-sessions.md), and reset the count of finished calls that
  [growth needs](bursts-evict-each-other.md).
- **Fix:** A late reply resolves an `Unknown` call: its command is applied, so any other attempt is a duplicate. A session whose
  calls are all resolved continues, unless its unregistration has begun. A replacement inherits the count, and grows if more calls
  wait than the window holds. That abandons no further session.
- **Cost:** None found. In the three reproductions all calls commit again within 2 s. With a mock host and 23 ms commits, the client
  recovers at 1,000 to 10,000 calls a second (the window allows 11,100) and timeouts of 30 to 300 ms.
- **Tests:** `TestClientRecoversFromABacklogOfExpiringCalls`, `TestLateReplyDoesNotReopenASessionThatIsBeingUnregistered`.
- **Rejected:** Refusing calls near their deadline needs a latency estimate, and misses contexts that are cancelled without a deadline.
