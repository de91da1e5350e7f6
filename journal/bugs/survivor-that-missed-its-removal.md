# A survivor that missed its removal stays unready after a recovery

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Host 1 was down while its group moved to hosts 2, 3 and 4. After `recover` on hosts 1 and 4, the group served, but host 1
  stayed unready, so the runbook's `status --wait ready` failed.
- **Cause:** Host 1 retains its log until it hears from the recovered leader, in `handleRecoveredLineage`. From reading, it never does,
  because that leader's membership lacks it.
- **Fix:** None yet, and none was tried. A retained replica could ask the chosen host instead of waiting for its heartbeat.
- **Test:** `TestSurvivorThatMissedItsRemovalIsReadyAfterARecovery` is expected to fail, and passes if the move has replaced another host.
