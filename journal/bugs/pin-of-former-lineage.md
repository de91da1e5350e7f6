# The deferred pin of a former lineage replaced the current one

Found by a model that read the code, and shown only by a unit test. The catalog ignores such a pin, so it could have undone a change of voters.

**Cause.** A host took any pin whose lineage differed from that of its stored pin. A former member repeats its pin until it reaches the catalog.

**Fix.** A pin with the lineage of the host's replica yields only to a later pin of that lineage. It has no cost.

**Test.** `TestPinOfTheStoredLineageTakesPrecedence`.
