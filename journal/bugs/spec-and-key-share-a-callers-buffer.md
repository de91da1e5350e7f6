# A spec and an authority's key were shared with the caller

- **Found by:** a model that checked each slice in the API of `scheduler` and `certs`.
- **Symptom:** A write to the spec from `StateMachine.GetTask` changed one replica's state; only the Godoc forbade it. Clearing the
  key after `ParseAuthority` made `Authority.WriteFiles` write zeros.
- **Cause:** Neither copied.
- **Fix:** Both copy. The scheduler's own handlers use `findTask`, which does not.
- **Cost:** One copy for each such call.
- **Tests:** `TestCallerOwnsTheSpecsThatItPassesAndGets`, `TestAuthoritySharesNoBufferWithItsCaller`.
- **Checked without a find:** `Apply` and `Restore` copy what they keep. The typed calls encode into new buffers, and `Worker`'s slices
  and the listings are new. `NewRingPlacement` copies its hosts. The caller owns each event's data, and so `Assignment.Spec`.
  `Request.Command` and the slices of `ClientConfig` go to package `remote`, under its rules.
