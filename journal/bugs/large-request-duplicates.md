# Duplicates of a large request filled a slow link

- **Found by:** a model that tested the clients.
- **Symptom:** An 8 MiB request over 50 Mbit/s was sent ten times, and ended as `Unknown`. A large reply had the same
  effect.
- **Cause:** A transfer in progress counted as silence.
- **Fix:** Each 64 KiB that is written or read resets the silence. Socket buffers hide a request's last bytes, so it is
  duplicated only after a further silence in proportion to its size.
- **Cost:** A request of 8 MiB leaves a paused host after 3 ET, and one of 1 MiB after 0.35 ET, instead of ET/4.
- **Tests:** `TestLargeTransferOverASlowLinkHasOneAttempt`, `TestLargeRequestLeavesASilentHost`.
- **Attempts:** Progress frames from the server would be exact, but were rejected because clients in other languages
  expect none.
