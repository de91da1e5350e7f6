# A certificate from IssueClient could act as every worker

- **Found by:** a model that tested client certificates.
- **Symptom:** The certificate of `IssueClient("w1", 0)` read another worker's spec, and canceled its task.
- **Cause:** A certificate named its worker only if `worker` was its sole role, and `IssueClient` adds `monitor`.
- **Fix:** Every certificate with the role `worker` and without `operator` names its worker, unless it is from `IssueFrontend`.
  That now takes further roles, so that `certs renew` keeps an earlier certificate unnamed.
- **Cost:** A program that issued a frontend's certificate with `IssueClient` must call `IssueFrontend`. Issued certificates keep their rights.
- **Tests:** `TestCertificateNamesItsWorkerUnlessItIsAFrontendOrAnOperator`, `TestRenewalKeepsWhetherAWorkerWithTheMonitorRoleIsNamed`.
