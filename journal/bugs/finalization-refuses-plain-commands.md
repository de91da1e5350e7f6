# Finalization refuses scheduler clients of 0.4.0's protocol, without an upgrade step

- **Found by:** a model that tested upgrades.
- **Symptom:** A client that sent register, submit or finish with operation 0 worked through the rolling upgrade to 0.5.0, and was refused
  from the finalization on, when no rollback was left.
- **Cause:** `requireLeaseClock` refuses those commands on purpose, because a late copy could revive a worker or a task. The changelog's
  steps name only the HTTP workers.
- **Open:** The changelog has that step, and quotes the error, but the commands are still refused. Accepting them would bring the late copies back, which is a wrong answer instead
  of a refusal. The server cannot add the lease clock itself, because a late copy would get the current one.
- **Tests:** `TestPlainCommandIsAcceptedOrHasAnUpgradeStep` failed without the step. `TestPlainCommandIsAcceptedAfterTheFinalization` is expected to fail.
