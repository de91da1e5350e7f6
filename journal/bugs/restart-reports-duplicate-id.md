# A quick restart logged "another process has this host's id"

Found by a model that tested the core.

**Cause.** A peer checked a handshake of the previous process after the next one had begun to listen, and told that one about it.

**Fix.** The registry stores the process id of each run. A host does not report its predecessor at its own address.

**Cost.** An image of a running host that announces the original's address does not log that line. It is still refused and says
so, and the original reports it. A run that ends before its first write is still reported.

**Test.** `TestQuickRestartReportsNoDuplicateID`.
