# A stalled request body kept its connection, `HEAD /events` blocked one, and nginx delayed events

Found by two models that tested and read `remote`'s HTTP handlers.

**Cause.** Only two handlers set a read deadline, and `net/http` drains an unread body before any answer. The pattern for `GET` matches `HEAD`, whose
writes never fail. nginx buffers a response unless a header forbids that.

**Fix.** The server has a `ReadTimeout`. `HEAD` ends after its headers. The stream has `X-Accel-Buffering: no`; that was not run behind nginx.

**Cost.** The minute for an upload now includes its headers.

**Tests.** `TestHTTPClosesAConnectionWhoseBodyStalls`, `TestHTTPWatchOutlastsTheReadTimeout`, `TestHeadOfEventsEndsAndDisablesProxyBuffers`.
