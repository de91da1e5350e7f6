# Finalization refuses scheduler clients of 0.4.0's protocol, without an upgrade step

- **Found by:** a model that tested upgrades.
- **Symptom:** A client that sent register, submit or finish with operation 0 worked through the rolling upgrade to 0.5.0, and was refused
  from the finalization on, when no rollback was left.
- **Cause:** `requireLeaseClock` refuses those commands on purpose, because a late copy could revive a worker or a task. The changelog's
  steps name only the HTTP workers.
- **Fix:** The changelog has that step, and quotes the error. Accepting the commands again would bring the late copies back.
- **Test:** `TestPlainCommandIsAcceptedOrHasAnUpgradeStep` failed without it.
