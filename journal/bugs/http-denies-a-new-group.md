# HTTP answered a final 404 for a group that had committed a write

Found by a model that tested the HTTP clients. It asked a host for a group, created the group elsewhere, wrote to it, and asked again.

**Cause.** The host passed on a denial that it had cached for half an election timeout. The Go client outlasts that cache, but an HTTP client is
told not to retry.

**Fix.** A 404 needs a denial from a lookup that began after the request. The request waits for the cache's next refresh, so any number of
clients still cause two catalog reads for a group in an election timeout.

**Cost.** A repeated request for a missing group takes up to half an election timeout.

**Test.** `TestHTTPFindsAGroupThatWasCreatedAfterADenial`.
