# certs renew took the identity from the file name

- **Found by:** a model that tested access control.
- **Symptom:** A worker's renamed files were renewed as the worker with the new file name.
- **Cause:** The renewal read the roles from the certificate, but used the file's name as the client's.
- **Fix:** The name comes from the URI names. A renewal that would lose any URI name is refused before a file is
  replaced.
- **Cost:** Certificates in forms that package `certs` cannot issue must be renewed by their own PKI.
- **Tests:** `TestRenewalKeepsTheIdentityOfRenamedFiles`, `TestRenewalThatWouldLoseANameIsRefused`.
