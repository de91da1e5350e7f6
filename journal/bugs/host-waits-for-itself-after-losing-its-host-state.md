# A single host waits for itself after damage to its host state (partly open)

- **Found by:** a model that tested the log.
- **Symptom:** One bit was flipped in the header of the only frame with the host state. `recover` promoted all groups with all their entries, but a group then waited for host 1,
  the survivor itself. Waiting, a restart and another `recover` did not help, and `--skip-hosts` and `--lost` refuse the survivor. In release 0.5.0 the group does not serve either.
- **Cause:** `salvageSoleVoters` took only groups from its second replay, and not the host state. The registry then counts as new, so the host answers its own inventory as empty.
- **Fix:** Recovery takes the host state from the second replay if the first has none. It costs nothing without damage. `TestHostStateOfAnInvalidFrameIsKept` shows it, and the original case passes.
- **Open:** The record itself may be damaged, or the second replay may end at wider damage: `TestSingleHostServesAfterARecoveryWithoutItsHostState`.
- **Rejected on paper:** Never count the recovering host's own answer as empty. The lost state lists the hosts that the inventory must ask, so the group could serve although it has moved to one of those.
