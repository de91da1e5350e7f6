# A restarted majority ignored its stored addresses while its seed was down

Found by a model that tested the operator's tools. [An earlier fix](copy-announces-its-originals-address.md) had caused it.

**Symptom.** Two of three hosts listed only the third in `Peers`, and restarted while that was down. Nothing committed if the entry had
changed, or if it was an alias and the directories came from fd99a5c, which stores no hash of `Peers`. The status named no cause.

**Cause.** Each host might have been a copy with its original's address, so it dialed only its `Peers`. Only a handshake ended that state,
and neither host began one.

**Fix.** Such a host probes its stored addresses every ET/2, 32 hosts at a time. A probe admits no process. Stored addresses lead to originals,
so it confirms its receiver, which probes the sender's address in turn. For a copy, that reaches the original or nothing. An override
that was set on an unconfirmed host may lead to another copy, so it is not probed. The status gives the cause and the operator's step.

**Cost.** A copy with its original's address keeps sending probes to the original's hosts. An earlier release answers a probe but returns none,
so it confirms the host only by dialing it, as a member of a common group does. A host that no running peer dials needs one stored address in `Peers`.

**Tests.** `test/integration/changed_seed_test.go`, and seven rows of `TestOutcomeOfEachMoveAndCopy`.

**Rejected.** A timeout, or trusting a directory without the hash: a drill on images of fd99a5c would write to the original.
