# Repeated registrations evicted other clients

- **Found by:** a model that tested sessions under overload.
- **Symptom:** While `Apply` was overloaded, 100 new sessions that needed 25,900 of 65,536 slots evicted an idle client, whose `ProposeOnce`
  was then `Unknown`. No command was applied twice.
- **Cause:** `Session` and `remote` repeat `RegisterClient` after a timeout. Each call draws a new id, and nothing unregistered the earlier ones.
- **Fix:** A registration is decided by its commit, so one that times out between its commit and its `Apply` returns its id. After any other end that
  may have registered the id, the call submits its removal without waiting. The removal has the registration's fence. Neither changes how an entry is applied.
- **Not built:** Evicting clients without a proposal first would still evict the test's idle client. Repeating one id could register it again after an eviction.
- **What remains:** The removal is tried once, and a host that refuses it leaves the id. So does a remote client that abandons a registration whose reply is on its way.
- **Cost:** One more entry for each registration that fails after its dispatch.
- **Tests:** `TestRepeatedRegistrationsEvictNoOtherClient` and `TestRegistrationsWithAnUnknownOutcomeEvictNoOtherClient`.
