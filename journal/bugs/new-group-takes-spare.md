# A new group took a spare although other hosts could hold it

Found by a model that tested the catalog. The spare then counted as an ordinary host, and got a full share of the replicas.

**Cause.** A new group's voters count as needed, and each went to the least loaded host, which an unused spare always is.

**Fix.** A new group takes an unused spare only if no other host can take the voter. Repairs are unchanged.

**Cost.** A new group does not use a spare to reach a further zone.

**Test.** `TestNewGroupTakesASpareOnlyIfOtherHostsAreTooFew`.
