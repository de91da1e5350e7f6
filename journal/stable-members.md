# When a new member may vote

## Problem

A learner was promoted at the instant at which it had caught up. A host that crashes or loses its link every few seconds
thus replaced a healthy voter. As the second voter of a group it also stopped that group, which then had no majority to
remove it. With the rule removed, the simulator promotes such a learner before its first failure.

## Decision

A promotion waits for stability only if it costs something. The leader counts the dependable voters beyond a majority, with
and without the promotion, and takes an unproven learner for failed. It promotes at once unless that number falls.

| Promotion | Waits |
|---|---|
| From one, three or five voters to one more | Yes: the majority grows |
| From two or four voters to one more | No: every earlier majority is still one |
| Instead of a running voter | Yes |
| Instead of a voter that refuses connections, or has been silent for an election timeout | No |
| A new replica id on the host of a voter, after a lost disk | No: the old id cannot vote |

Stable means two election timeouts of contact with leaders and of a working state machine, without a restart or a silence of
half an election timeout. We chose that period without a measurement. A host that fails less often passes, and each move of
a running replica takes that much longer.

| Who measures | Result |
|---|---|
| The leader | Each term starts from zero. In the simulator, with a transfer after every election, the learner was not promoted within 24 terms |
| The learner | It is promoted across those terms. It cannot notice that its responses are lost, and was then promoted too |
| The learner, and the leader for the silences of its own term | Chosen. The learner excuses a silence if it ends with the very next term, since there was no leader to hear |

A new leader does not know that its predecessor missed responses. Only replicas without a vote keep the measurement, and the
leader's record of a follower still takes two cache lines.

## Wrong guesses

- **The rule suits every group.** The catalog replaces one voter at a time, so it fell seconds behind the other groups. A
  test that moved all groups off three hosts and then emptied them lost the catalog's majority. The catalog is now exempt: it
  moves only to hosts that already vote in some group.
- **It suits a recovered group.** That has one copy of its data until its former members vote again, and the rule prolonged
  this. The first promotion after a recovery is now exempt.

## Permanent non-voters

They are a list of their own in the membership, not a flag of a learner, because much code takes any learner for a change in
progress. We first meant to encode one as a learner that replaces itself. A replacement after a recovery can already produce
that value, so a marker with host id 0 precedes them instead.
