# An earlier attempt's ErrApplication was ignored

- **Found by:** a model that tested the clients.
- **Symptom:** A query that returned an error after 1.5 s ran 14 times. A refused command could end with a context
  error, or with another attempt's index.
- **Cause:** Only the latest attempt's error ended a call, the first `Committed` index was kept, and such a reply did
  not count as a sign of health.
- **Fix:** An error of `Apply` or `Query` is treated like its value, whichever attempt brings it.
- **Cost:** None.
- **Tests:** The three tests of `ErrApplication` in `remote/client_final_reply_test.go`.
