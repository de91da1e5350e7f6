# A sole voter of the catalog with a corrupt snapshot blocked every rebuild

Found by simulator seeds 91029290 and 91053493.

**Cause.** Its state never caught up with its log, so it answered "loading" for ever.

**Fix.** A leader whose snapshot is corrupt answers as a host without a copy. It costs nothing.

**Test.** `TestRebuildReplacesASoleVoterWithACorruptSnapshot`.
