# `declare-lost` repeated its command without a new probe

Found by a model that reviewed [the probe](running-host-declared-lost.md). If the catalog was replaced while the command was
unanswered, the call sent it to the new catalog, even after it had heard from the running host.

**Cause.** Only a failed attempt withdrew the command. An exchange also ends with a new catalog, new replica ids or another call's
cancellation.

**Fix.** Every abandoned exchange withdraws it, and the call decides again after the next answer.

**Cost.** One more exchange in those cases, and a new probe if the record has changed.

**Test.** `TestLossDeclarationIsNotRepeatedToANewCatalogWithoutAProbe`.
