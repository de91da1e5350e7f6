# certs list missed an issuer's expiry and foreign certificates' roles

- **Found by:** a model that tested access control.
- **Symptom:** It exited with 0 although an intermediate expired in 3 days, and showed no role for another PKI's
  operator.
- **Cause:** It read only the first certificate of a file, and took the cluster from the subject, which hosts ignore.
- **Fix:** The expiry is the earliest in the file. The cluster and the roles come from the URI names.
- **Cost:** An obsolete authority that is about to expire in `ca.crt` gives exit code 3 until it is removed.
- **Tests:** `TestListReportsTheEarliestExpiryOfAChain`, `TestListTakesTheClusterAndTheRolesFromTheURINames`.
