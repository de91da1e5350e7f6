# A single host waits for itself after damage to its host state (open)

- **Found by:** a model that tested the log.
- **Symptom:** One bit was flipped in the header of the only frame with the host state. `recover` promoted all groups with all their entries, but a group then waited for host 1,
  the survivor itself. Waiting, a restart and another `recover` did not help, and `--skip-hosts` and `--lost` refuse the survivor. In release 0.5.0 the group does not serve either.
- **Probable cause, from reading:** `salvageSoleVoters` takes only groups from its second replay, and not the host state. The registry then counts as new, so the host answers its own inventory as empty.
- **Not tried:** Never count the recovering host's own answer as empty. Take the host state from the second replay if the first has none.
- **Test:** None yet.
