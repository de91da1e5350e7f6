# A sealed frame is not taken from its copy (open)

- **Found by** a model that tested the frame copies.
- **Symptom.** A sole voter was killed, and one byte of its last frame damaged. It reported the damage, and `recover` lost an acknowledged task
  that `frame-copies` held.
- **Cause.** Recovery uses a copy only for a frame that may be torn, and reports damage to any other.
- **Attempts.** None. The damage is reported, and `recover` may lose entries.
- **Test.** `TestSealedFrameIsSalvagedFromItsCopy` is expected to fail.
