# Waiting reads kept a group overloaded

Found by a model that tested the core. On a leader with 2,000 readers and a job that proposes every 100 ms, one burst made
`Group.Propose` refuse every call for up to 58 s.

**Cause.** The overload limit is sized for proposals, but was compared with the bytes of all calls. The reads alone exceeded it,
and each commit of the job found a refusal, which extends the overload.

**Fix.** The limit counts only proposals, fenced or not. Refusals still extend an overload, since they now prove a backlog.

**Cost.** One more atomic addition when a proposal begins and ends.

**Test.** `TestWaitingReadsDoNotCountTowardsTheLimitOfProposals`.
