# Slow directory syncs stop the measurements of the volume

- **Found by:** a model that tested the log.
- **Symptom:** With directory syncs of 250 ms and 30 MB/s of proposals, no host measured its volume for 15 s. All then refused proposals
  with `ErrDiskFull` for 1.3 s, on half-empty volumes.
- **Cause:** With overlapping writes, every tick requests a progress marker. If that takes longer than a tick, the inner loop of
  `runMaintenance` never ends, while the event loop charges every write to the last measurement.
- **Fix:** The inner loop is gone. Each turn measures the volume and runs one `Maintain`, so the periodic check of the directory and `ReserveSpace` get their turns too.
- **Cost:** One measurement for each step of maintenance, on that goroutine.
- **Test:** `TestVolumeIsMeasuredDespiteSlowDirectorySyncs`. It shows the measurements, not the refusal.
