# A duplicate of a forwarded proposal was applied twice

Found by a model that reviewed the design. No trigger is known on real hosts, because the transport delivers each frame at most once.

**Symptom.** In the simulator, with one forward delivered twice: "call 1 is applied at {4 3} and again at {5 3}".

**Cause.** The leader did not append the duplicate, but rejected it with "retry". That rejection overtook the commit of the original, so the
follower proposed the command again. The simulator never duplicated a forward.

**Fix.** A host remembers which of the last 64 sequence numbers of each lane have arrived. It rejects an overtaken attempt that has not, and
sends no answer to any other. The simulator's late duplicates now include forwards and delegations.

**Cost.** One shift for each forwarded entry, which was not measured. An attempt that over 63 later ones have overtaken is not repeated at once.
The transport never reorders a lane.

**Rejected.** No answer to any overtaken attempt. The call of a removed host then ended as Unknown, which
`TestRemovalAwaitsTheRejectionOfASlowForward` forbids.

**Limit.** A host that has restarted cannot recognize a duplicate. The transport drops the frames for an earlier process, and the simulator does
the same with these duplicates.

**Tests.** `TestDuplicateForwardIsAppendedOnce`, and the planted defect "duplicate forward is rejected".
