# A committed call lost its value after the reset of a handshake

- **Found by** a model that tested [the fix for a reset](value-lost-after-a-reset.md), in 2 of 3 runs.
- **Symptom.** The reset hit the handshake with the only host that held the values, and calls ended with `ErrValueUnavailable` within 0.3 s.
- **Cause.** A replica with any dial error did not count as reconnecting, even if that was its first failure.
- **Fix.** Only the number of failures counts, so a failed dial or handshake gets one further dial too.
- **Cost.** The blocked calls also wait for a second dial of a stopped host.
- **Test.** `TestCallThatBlocksOthersGetsItsValueAfterAConnectionReset/handshake`.
