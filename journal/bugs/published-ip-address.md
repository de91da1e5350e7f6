# serve published IP addresses that its certificate lacks

- **Found by:** a model that tested access control.
- **Symptom:** With the runbook's flags, a client could verify only its seeds. Groups on other hosts failed, and all did
  once the seed stopped.
- **Cause:** The metadata was built after the listening addresses had been resolved.
- **Fix:** It is built from the addresses as they were given.
- **Cost:** Clients must be able to resolve a name in `--client-address`.
- **Tests:** `TestServePublishesTheNamesOfItsClientPorts`.
