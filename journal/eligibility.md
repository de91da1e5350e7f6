# Who may lead

At 7fc4405, a replica's right to lead was spread over `leadershipIneligible`, `applyFaulty`, `jobsFaulty`, `abstainUntil`,
`resignedUntil`, `DiskFaulty` and the host's priority. `attemptElection`, `challengeLeader` and `canServe` each combined some.

`leadership.Evaluate` now returns a level, a reason and the end of a bar, and `canCampaign` is the one question before a
campaign. The level and the bar are separate, because a leader that has resigned is fit to serve, but must let others try.

| Step | Digests of simulator seeds 1 to 400 |
|---|---|
| A failed restore sets both flags of the state machine at once, not one of them at the next housekeeping | Not compared: behaviour changes |
| The single function | All 400 equal |
| A backlog makes a replica a last resort | Not compared: behaviour changes |

## A replica that is still being restored

It counted as fit until its state machine had been stuck for an election timeout. With a `Restore` of 8 s, a restarted host won
transfers, step-downs and elections in that time, and served nothing.

- A leader now hands over only to a follower whose last response said that it can apply. That needs no new field, so it also
  protects followers of the previous release.
- The replica's own level falls a quarter of an election timeout after its start. Without that delay, every replica of a
  restarting cluster would have a backlog when it first arms its timer, and would campaign half an election timeout later.
- Setting `LeadershipIneligible` in the heartbeat response as well changed the output of protocol scripts, and told the leader
  nothing new, so it was dropped.
