# A call on an emptied host or a non-voter waits for the idle groups

- **Found by:** a model that tested the protocol with many groups.
- **Symptom:** With 20,000 to 40,000 idle groups, proposals on a host with an empty disk, or on a non-voter after the leader's crash, timed
  out for up to 8 s. On a voter they took 0.4 s.
- **Cause:** `isElectionUrgent` sees only the calls of its own host, and neither replica can campaign. Its member query wakes no sleeping
  leader, and makes no voter's timer urgent.
- **Fix:** None yet, and none was tried. The query of a replica with a waiting call should carry a flag.
- **Test:** `TestCallOnAnEmptiedHostBypassesTheRejoinWindow` and `TestCallOnANonVoterBypassesTheElectionWindow` are expected to fail, with
  100 groups and small windows in the simulator. They pass if a voter also proposes.
