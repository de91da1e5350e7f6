# A sealed frame was not taken from its intact copy

- **Symptom.** After a kill, damage to a sole voter's last frame was reported, and `recover` lost its entries, although `frame-copies` held them.
- **Cause.** Recovery used a copy only for a frame that nothing proved durable.
- **Fix.** Recovery takes the chain of valid copies after the last valid frame, if it ends at or after the latest write that a seal, the progress
  marker or any copy's header names. Otherwise it reports the damage.
- **Failed attempt.** Taking only the sealed frame lost its acknowledged successor silently. `TestTruncatedExtensionOfASegmentIsReported` caught that.
- **Two frames are rewritten atomically,** to new files. The first one alone gets a new checksum, which the second copy does not continue after a crash.
  Each starts its own segment: with both in one, the index referred to a segment that did not exist.
- **A second bug,** found by a model that tested the log: recovery compared the segment number of a seal, but not of the progress marker. After an
  adoption, a failed write silently replaced its damaged retry.
- **Tests.** `TestSealedFrameIsSalvagedFromItsCopy`, `TestLastTwoFramesAreRestoredThroughAPowerLossAtEveryStep`,
  `TestDamagedRetryThatOnlyTheMarkerCoversIsNotReplacedByTheFailedWrite`.
