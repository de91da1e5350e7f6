# A start hangs after damage to many segments

- **Found by:** a model's checker of random storage faults, on real processes at 9adf35c8, on a busy machine.
- **Symptom:** Four segment files of a host with `pebblestore` were removed, one was truncated, and one had a flipped byte. The next process logged nothing for 40 s,
  did not exit, and did not listen. The other two hosts kept committing.
- **Cause:** Unknown, and so is whether it waited in `pebblestore.Open` or in `termraft.Open`. No stack was taken, and eight further runs passed.
- **Fix and test:** None yet.
