# Repeated registrations evict other clients

- **Found by:** a model that tested sessions under overload.
- **Symptom:** While `Apply` was overloaded, 100 new sessions that needed 25,900 of 65,536 slots evicted an idle client, whose `ProposeOnce`
  was then `Unknown`. No command was applied twice.
- **Cause:** `Session` repeats `RegisterClient` after a timeout. Each call draws a new id, and nothing unregisters the earlier ones.
- **Fix:** None yet, and none was tried. An id whose registration was `Unknown` should be unregistered, or clients that have never proposed
  should be evicted first.
- **Test:** `TestRepeatedRegistrationsEvictNoOtherClient` is expected to fail, and passes if `Apply` takes 0.1 s instead of 2.5. Versions
  with a blocked `Apply`, with one slow host, or with four large sessions evicted nobody.
