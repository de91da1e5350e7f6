# `certs renew` signed the certificates of a replaced authority

- **Found by** a model that tested the operator's tools.
- **Symptom.** Replacing the authority is the documented way to revoke a certificate. The next `certs renew` signed the revoked client's
  files, which were still in the directory, with the new authority. `certs list` did not show that such a certificate was unusable.
- **Cause.** Both commands read a certificate's names and expiry, but not its issuer.
- **Fix.** In a directory with `ca.key`, a certificate that no authority in `ca.crt` has signed is untrusted. It is renewed only by name, and
  both commands name it and exit with code 3.
- **Rejected.** Refusing the whole renewal would let the hosts' certificates expire if it runs unattended.
- **Cost.** None.
- **Test.** `TestCertsRenewSkipsCertificatesOfAReplacedAuthority`.
