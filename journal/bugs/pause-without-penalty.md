# A paused host got its groups back at once

- **Found by:** a model that worked on the loop's rounds, through a test that failed in 6 of 60 schedules.
- **Symptom:** A host that was paused for 1.5 election timeouts lost its groups, stayed normal, and got groups again a second later.
- **Cause:** The penalty followed only from suspicions, and a peer suspects a host only if something waits for it.
- **Fix:** A host that has sent no heartbeat for an election timeout records the failure itself.
- **Cost:** One comparison in each tick. After a pause of all hosts, no leadership is balanced for 3 s.
- **Test:** `TestPenaltyLastsWhileTheLinksOfAHostStall`, which no longer makes the peers wait for the host.

## The opposite case: a suspicion after a pause of 55 ms

`TestSlowHostHandsOverWithinTwoSecondsAndGetsNoGroupBack/CPU_quota` failed in 4 of 24 other schedules. Its pauses were meant to be too short for a
suspicion, whose timeout is 60 ms. But the first 20 ms of that timeout can be a silence in which no answer was due, so a pause of 41 ms can cause one. The
host then loses its groups sooner than the test expects, with a penalty but before its verdict.

We tried to count only the silence since a frame that needs an answer. All 24 schedules passed, but followers without a call of their own then
suspect a failed leader after 80 ms instead of 60, and `TestHeartbeatsDoNotDelayASuspicion` failed. It was undone, since the early handover harms no call.

The test now pauses for 33 of every 60 ms, and asserts that no host is suspected before the handovers. `TestSlowHostWithLongPausesGetsItsVerdictWithinTwoSeconds`
keeps the pauses of 55 ms, and allows the handovers and the verdict in either order. Both pass in all 24 schedules.
