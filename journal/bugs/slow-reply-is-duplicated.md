# A large reply below 2 Mbit/s is requested again (open)

- **Found by:** a model that tested the clients. fd99a5c has it too, and fails more of the calls.
- **Symptom:** 100 clients behind one link of 100 Mbit/s each read 1 MiB at once. That took 26 to 29 s instead of 8.4 s, and up to 21 calls failed.
- **Cause:** A reply makes progress only with each whole 64 KiB, and a host without progress for ET/4 counts as stalled. The client then asks
  further replicas over the same link.
- **Test:** `TestLargeReplyAtOneMegabitHasOneAttempt`, which is expected to fail.
- **Considered, and not built:** Counting every byte, or allowing a chunk more time. The client cannot tell whether its own link is slow or the
  host's. In the second case, the requests behind that reply, such as lease renewals, would no longer fail over after ET/4. The likeliest fix
  exempts only the read whose reply is arriving, which needs its ID before the frame is complete.
