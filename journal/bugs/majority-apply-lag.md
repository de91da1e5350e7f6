# A leader's crash stopped its group for as long as the followers' backlog

- **Found by:** a model that tested floods on real processes. 0.5.0 has it too.
- **Symptom:** `Apply` took 100 µs on the leader and 200 µs on its four followers. After 20 s of load without any error, each follower had over 90,000
  unapplied entries. The leader was killed, and the group served nothing for 17 s.
- **Cause:** A window counts a proposal until its origin has applied it, so only the leader's `Apply` limited the rate. The headroom for a lagging
  replica ignores one below three quarters of the group's rate, even if a majority is that slow.
- **Fix:** The leader follows the highest index that a majority has applied. Once that is an ET of work behind, it keeps the log within ET/2 of work
  of that index, and admits half of the majority's rate until then. The same run now ends with 2,900 unapplied entries, and serves 0.6 s after the kill.
- **Rejected by reasoning:** Refusing everything while the majority is behind would turn a large backlog, or a long `Restore`, into an outage. Measuring
  the capacity without a backlog would halve it again and again on links whose reports are late.
- **Cost:** Such a group commits at its majority's rate, and refuses the excess. It leaves the fast path while it is limited. A leadership has 56 more bytes.
- **What remains:** The limit needs about an ET to begin, so a leader that is five times as fast builds 5 s of backlog, which takes 10 s to drain. A majority whose
  `Apply` is blocked limits nothing, and fenced calls have [a limit of their own](job-backlog-stalls-failover.md).
- **Tests:** `TestLeaderDoesNotOutrunTheStateMachinesOfItsMajority` and `TestSlowMinorityAndBlockedMajorityLimitNoCommands`.
- **Open:** A second model showed both ways past the limit on real processes. With two step-downs a second for 24 s, at twice the followers' rate, a kill stopped the group for 12.7 and
  15.6 s, because each leadership measures anew. A caller without pauses on a far faster leader caused 9.6 to 17.8 s. Keeping the rate across terms was not tried.
  `TestBacklogOfTheMajorityIsBoundedFromTheStartOfEachTerm` is expected to fail.
