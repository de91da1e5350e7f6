# Two damaged tails lose a committed entry

**Found by** a model that tested the log, on real processes. [The model](../model-commit.md) had shown it too, and 0.5.0 had excluded it from the fault model.

**How it showed.** Of five voters, one is cut off, and a command commits. Two hosts lose power, and each finds one flipped bit in its last
write. They elect a leader with the host that was cut off. A linearizable read lacks the command, and the next one replaces it.

**Cause.** Four unsealed copies committed an entry. Damage to an unsealed write looks like a torn one, so the two hosts kept their votes.
Four of five survive one such host, but two of five are a minority too. The same count was in the leader, in its batches and in an origin's early commit.

**Fix.** A fast quorum is now [all voters](../fast-quorum-of-all-voters.md). With fewer, an entry commits only once a majority has sealed it.

A host of 0.5.0 still counts four of five. Until protocol 7 is finalized, a new host therefore seals every write, and a new leader names no
origins in groups of more than three voters. What remains is a group whose leader and at least one more voter run 0.5.0 without `SealEveryWrite`:
that leader decides alone, and its followers take a request for seals only from it.

**Cost.** With up to three voters, only that the least wait for a late voter is 2 ms instead of 1. With more, one slow or absent voter makes the others seal every write. The design's entry has the figures.
An origin in a group of four or six voters commits early only with sealed acknowledgements.

**Tests.** `TestEntrySurvivesTheLostTailsOfAMinority`, for three to seven voters; `TestHostGivesProtocol6NoUnsealedWriteAndNoOrigin`;
`TestHostSealsEveryWriteIfConfigured`. The simulator checks every commit against the loss of any minority's unsealed frames.
