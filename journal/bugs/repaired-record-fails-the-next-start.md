# A repaired record was reported as damage at the next start

- **Found by** a model that tested the clients.
- **Symptom.** A host replaced a damaged record with a snapshot and went on. At its next start all its replicas lost their votes, and
  a sole voter of another group lost the entries on one side of the damaged frame.
- **Cause.** The invalid frame stayed in its segment until the log needed the space, which a quiet host never does. Recovery cannot
  know what an invalid frame held, so it reports a loss.
- **Fix.** A read or a relocation that fails with `ErrCorrupt` extends the reclamation pass to that segment. The live records of
  it and of all older segments are relocated, and its file is deleted instead of reused.
- **Cost.** Up to one copy of the live log for each damaged record. A start before the pass has ended, which takes a few seconds on a
  small log, still finds the damage. Nothing reports that the pass is running.
- **Tests.** `TestRepairedRecordIsNoLossAtTheNextOpen`, `TestRecordRepairedAtRunTimeCostsNoVoteAtTheNextStart`.
