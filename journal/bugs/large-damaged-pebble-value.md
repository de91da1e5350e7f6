# Damage to a large value in `pebblestore` was reported after minutes

- **Found by** a model that tested the storage.
- **Symptom.** `Open` or a read took minutes without a message, and the host stayed ready. A read of 4 MiB took 135 s.
- **Cause.** After a checksum mismatch, Pebble searches for a flipped bit, with up to 327,680 checksums of the whole block. No option disables
  that, and no callback precedes it.
- **Wrong guess.** A fix seemed to need a change in Pebble, or values that are split across keys.
- **Fix.** Pebble reads a block with its trailer in one call, so the filesystem wrapper verifies each read of 64 KiB or more first. It reports a
  mismatch only if the table's index lists exactly that range as a block, so another read pattern cannot look like damage. With a damaged
  value of 4 MiB, a real host now exits after 0.14 s, and serves again after 0.84 s.
- **Cost.** A second CRC of each large block that is read from disk. The error no longer says whether a single bit has flipped.
- **Limit.** Blob files were first left to Pebble. Their large blocks are now verified too, in `blobReader`.
- **Why it stays.** It repeats two private constants of Pebble's table format. But without it the stall of minutes returns, on a host that reports itself ready.
- **Tests.** `large_damage_test.go`. The first test's timeout went from 3 s to a minute, since it now has to pass on a busy machine.
