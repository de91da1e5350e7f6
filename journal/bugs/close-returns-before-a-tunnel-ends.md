# `Transport.Close` returns while a tunnel's target is open

- **Found by:** a model that repeated the tests. `TestTunnelPassesSeveralRelays` failed in 5 of 1,900 runs.
- **Cause:** Only the goroutine of a `context.AfterFunc` closed that connection, and `Close` does not wait for it.
- **Fix:** The tunnel's own goroutine closes it too.
- **Cost:** None.
- **Test:** That test, which then passed 8,000 runs.
