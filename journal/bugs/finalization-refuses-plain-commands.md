# Finalization refuses scheduler clients of 0.4.0's protocol, without an upgrade step

- **Found by:** a model that tested upgrades.
- **Symptom:** A client that sent register, submit or finish with operation 0 worked through the rolling upgrade to 0.5.0, and was refused
  from the finalization on, when no rollback was left.
- **Cause:** `requireLeaseClock` refuses those commands on purpose, because a late copy could revive a worker or a task. The changelog's
  steps name only the HTTP workers.
- **Fix:** None yet, and none was tried. The changelog needs a step that quotes the error.
- **Test:** `TestPlainCommandIsAcceptedOrHasAnUpgradeStep` is expected to fail until the command is accepted, or the changelog quotes the
  error.
