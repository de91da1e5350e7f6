# A restored host sent its condition forever

Found by the simulator, in which an agent never became idle. The catalog's log grew by one command every two election timeouts, and it
applied the rules of protocol version 4.

**Cause.** A restored cluster is finalized, but only the catalog's proposer said so. That was a host which had been started empty. A
restored host sent its condition, which an unfinalized catalog ignores.

**Fix.** A registration carries its host's minimum, and the proposer keeps the higher one. Commands are applied as before.

**Cost.** None. A proposer of an earlier release still drops it.

**Test.** `TestRegistrationFinalizesACatalogWhoseMemberHasMissedTheFinalization`.
