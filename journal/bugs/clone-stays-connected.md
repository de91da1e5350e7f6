# A clone stayed connected to its original

Found by a model that ran the integration tests: `TestCopyThatIsGivenAnAddressOfTheOriginalNeverJoinsIt` failed now and then.

**Symptom.** A copy joined the original as a moved host, and was then found to be a clone. Its later proposals still committed in the original.

**Cause.** It had followed a leader, so `separateCopy` took it for a copy that has met no original, and skipped the disconnection.

**Fix.** That is skipped only if the leader is what makes the host a clone. It has no cost.

**Test.** `TestCopyThatHasFollowedTheOriginalsLeaderDisconnectsOnceItIsAClone` fails 20 of 20 runs without the fix. On a busy machine, the
first test failed 51 of 600 runs without it, and none of 600 with it.

**Failed attempt.** The test first passed without the fix too. Host 2 led, and the clone had lost that connection anyway, because the other
copy has the same id. It now proposes under each leader.
