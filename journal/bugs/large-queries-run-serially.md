# Concurrent queries with large values ran one at a time

- **Found by** a model that tested the clients. It was a regression of [the bound on a paused client's values](paused-client-memory.md).
- **Symptom.** 60 queries of 1 s with values of 4 MiB took 52 s on loopback, and 1.8 s on fd99a5c.
- **Cause.** Values beyond the queue's 16 MiB were dropped at once, although the writer needed only milliseconds. Repeated queries run alone.
- **Fix.** Such values are held while the writer takes a batch every 0.5 s. No query starts meanwhile. The reproduction took 2.4 s.
- **Cost.** A paused client pins the values of its running queries, at most 64, for 0.5 s.
- **Test.** `TestSlowQueriesWithLargeValuesRunConcurrently`.
- **Slow links.** A slower client's queries were still repeated one at a time. Holding their values for any progress would let each slow client pin
  over 500 MiB. But the first run has shown each value's size, so as many repetitions now run together as fit in 16 MiB, and at most eight. If all their
  values have grown to the maximum, that pins 72 MiB. The test is `TestSlowQueriesWithLargeValuesRunConcurrentlyOnASlowLink`.
