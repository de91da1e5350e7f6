# Each `Unknown` call made a client abandon sessions

- **Found by:** a model that tested the clients.
- **Symptom:** With four long-lived clients, a host's session tables grew from 0.7 to 5 MiB over 40 short pauses.
- **Cause:** The session that replaced an unresolved one started at a window of 4 again, and each step of growth leaves the previous
  session registered.
- **Fix:** The replacement keeps the window, so a client grows again only after an eviction.
- **Cost:** A host of fd99a5c or earlier ignores the unregistration, so each `Unknown` leaves a whole window there until its eviction.
- **Test:** `TestUnknownCallsAbandonNoSessions`.
