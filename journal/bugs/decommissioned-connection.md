# A decommissioned host's open client connection kept writing

- **Found by:** a model that tested access control.
- **Symptom:** A connection that had opened with a host's certificate committed commands after that host was
  decommissioned.
- **Cause:** The certificate was checked only in the handshake.
- **Fix:** Each request on a connection whose certificate can be a host's checks the exclusion. The first refusal closes
  the connection.
- **Cost:** One `ListCertificateRoles`, and so one call of `IdentifyCertificate`, for each request of a host or an
  operator. Workers pay nothing.
- **Tests:** `TestOpenConnectionOfADecommissionedHostIsRefused`.
