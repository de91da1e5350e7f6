# A duplicate of a forwarded proposal was applied twice

Found by a model that reviewed the design. No trigger is known on real hosts, because the transport delivers each frame at most once.

**Symptom.** In the simulator, with one forward delivered twice: "call 1 is applied at {4 3} and again at {5 3}".

**Cause.** The leader did not append the duplicate, but rejected it with "retry". That rejection overtook the commit of the original, so the
follower proposed the command again. The simulator never duplicated a forward.

**Fix.** A host sends no answer to an attempt that does not follow all earlier ones of its lane. The simulator's late duplicates now include
forwards and delegations.

**Cost.** An overtaken forward, which the transport never produces either, is no longer repeated at once. It ends with the next commit of its
origin in that group, or as Unknown.

**Limit.** A host that has restarted cannot recognize a duplicate. The transport drops the frames for an earlier process, and the simulator does
the same with these duplicates.

**Tests.** `TestDuplicateForwardIsAppendedOnce`, and the planted defect "duplicate forward is rejected".
