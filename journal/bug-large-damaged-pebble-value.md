# Damage to a large value in `pebblestore` is reported after minutes (open)

- **Found by** a model that tested the storage.
- **Symptom.** `Open` or a read takes minutes without a message, and the host stays ready. A read of 4 MiB took 135 s.
- **Cause.** After a checksum mismatch, Pebble searches for a flipped bit, with up to 327,680 checksums of the whole block. No option disables
  that, and no callback precedes it.
- **Not tried.** A fix needs a change in Pebble, or values that are split across keys, which earlier releases could not read.
- **Expected to fail.** `TestDamageToALargeValueIsReportedPromptly`.
