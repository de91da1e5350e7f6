# A watch with two prefixes reported `synced` without the second one's keys

Found by a model that tested the HTTP clients, with `GET /events?prefix=a/&prefix=b/`. A malformed query gave an error about a missing parameter.

**Cause.** `URL.Query().Get` takes the first value, and drops malformed pairs.

**Fix.** Every parameter of `remote`'s HTTP handlers is read by one function, which refuses a repeated parameter and a malformed query with
400. The admin API did so already.

**Cost.** None.

**Test.** `TestHTTPRefusesAnAmbiguousRequest`.
