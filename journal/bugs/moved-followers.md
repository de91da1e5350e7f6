# A busy client never learned the followers' new addresses

- **Found by:** a model that tested the clients.
- **Symptom:** Both followers restarted with new addresses. When the leader stopped 25 s later, clients could not fail
  over, and live workers expired.
- **Cause:** The periodic refresh resolved only unknown addresses, and a known one only after a failed dial, when no
  host was left to ask.
- **Fix:** The refresh also resolves each discovered voter to which the client has no connection.
- **Cost:** One cached lookup for each such host, at most every 5 ET. The hosts' caches can delay a new address by a
  second refresh.
- **Tests:** `TestBusyClientLearnsTheNewAddressesOfFollowers`.
