# The quota example read a leading zero as octal

- **Found by:** a model that tested the clients.
- **Symptom:** `quota grant acme 010` granted 8.
- **Cause:** `fmt.Sscanln` accepts Go's base prefixes.
- **Fix:** `strconv.ParseUint` with base 10.
- **Cost:** An existing log of the example replays such a command with the decimal value.
- **Tests:** `TestUnitsAreDecimal`.
