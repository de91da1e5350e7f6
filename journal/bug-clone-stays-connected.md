# A clone stayed connected to its original

Found by a model that ran the integration tests: `TestCopyThatIsGivenAnAddressOfTheOriginalNeverJoinsIt` failed in about 1 of 100 runs.

**Symptom.** A copy joined the original as a moved host, and was then found to be a clone. Its later proposals still committed in the original.

**Suspected cause, from reading.** It had followed a leader, so `separateCopy` took it for a copy that has met no original, and skipped the disconnection.

**Fix.** That is skipped only if the leader is what makes the host a clone. It has no cost.

**Test.** None fails reliably yet. `TestCopyThatHasFollowedTheOriginalsLeaderDisconnectsOnceItIsAClone` also passes without the change.
The first test failed twice in about 165 runs before it, and in none of about 170 after it, which is too few to tell.
