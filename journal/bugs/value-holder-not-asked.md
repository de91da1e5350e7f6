# ErrValueUnavailable came before every replica had been asked

- **Found by:** a model that followed up unconfirmed leads.
- **Symptom:** Two replicas had restored a snapshot. Clients gave up without asking the third, which had the value.
- **Cause:** The client counted such replies, not the hosts that gave them.
- **Fix:** It records those hosts, prefers the others, and gives up when all replicas are among them.
- **Cost:** While a replica is down, the request ends only at its `RetryTimeout`.
- **Tests:** `TestEveryReplicaIsAskedForAMissingValue`, `TestMissingValueIsReportedOnceEveryReplicaLacksIt`.
