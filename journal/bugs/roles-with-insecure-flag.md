# --insecure-remote-clients switched off the roles under TLS

- **Found by:** a model that tested access control.
- **Symptom:** With TLS and the flag, a monitor's certificate, or another service's, wrote on the pipelined port.
- **Cause:** The flag replaced the whole check with `access.AllowConnection`.
- **Fix:** The flag has no effect with TLS, on either port.
- **Cost:** A client that relied on it needs the role `worker`.
- **Tests:** `TestRolesApplyWithTLSDespiteInsecureRemoteClients`.
