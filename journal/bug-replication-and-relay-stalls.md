# Open stalls of replication and relays

Models that tested the core and checked clients' histories found these. Each test is marked as expected to fail. The causes are from reading.

| Symptom | Cause | Test |
|---|---|---|
| A host that reaches both ends of a cut link does not relay | Only the members of the largest shared group are asked | `TestMemberOfASmallerSharedGroupRelays`, `TestHostThatSharesALargerGroupWithEachEndRelays` |
| A broken link replaces a leader soon after another link has healed | The healed link stays on its relay for 3 ET, and that route uses the broken link | `TestLinkThatBreaksAfterAnotherHasHealedKeepsTheLeader` |
| Reads on a full follower time out once its group has committed a command | A waiting read does not let it use the reserve | `TestFullFollowerServesReadsAfterACommit` |
| A host keeps a link for every host that it has met | Links hold the evidence for the detection of rollbacks, and are indexed by position | `TestLinksToHostsWithoutASharedGroupAreFreed` |

**Failed attempt.** Also asking the group peers whose own shared group lists the target broke `TestRelaysAreMembersAndAreAskedOneAtATime`
and `TestTunnelPassesSeveralRelays`, and could not cover the second relay test. It was undone.
