# A survivor that missed its removal stays unready after a recovery

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Host 1 was down while its group moved to hosts 2, 3 and 4. After `recover` on hosts 1 and 4, the group served, but host 1
  stayed unready, so the runbook's `status --wait ready` failed.
- **Cause:** Host 1 retains its log until it hears from the recovered leader, in `handleRecoveredLineage`. A first guess was that it never does.
  It does ask, and keeps the log on purpose while the recovered group has one voter, since the recovery could be repeated from it. Readiness counted that
  replica as one without a leader, and the runbook starts the other voters only once all survivors are ready.
- **Fix:** The replica remembers that answer, `WaitReady` leaves it out, and its status says why the log stays. Marking it as removed was rejected:
  a repeated recovery would take it for a former member, and programs delete removed replicas.
- **Cost:** None.
- **Test:** `TestSurvivorThatMissedItsRemovalIsReadyAfterARecovery`.
