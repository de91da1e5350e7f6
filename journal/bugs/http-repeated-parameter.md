# A watch with two prefixes reported `synced` without the second one's keys

Found by a model that tested the HTTP clients, with `GET /events?prefix=a/&prefix=b/`. A malformed query gave an error about a missing parameter.

**Cause.** `URL.Query().Get` takes the first value, and drops malformed pairs.

**Fix.** One function parses the query, and refuses a repeated parameter and a malformed query with 400. The admin API did so already. The first
fix missed the scheduler's HTTP API, where a model that tested it had `attempt_limit` dropped.

**Cost.** None.

**Tests.** `TestHTTPRefusesAnAmbiguousRequest`, and three requests in the scheduler's `lifecycle_test.go`.
