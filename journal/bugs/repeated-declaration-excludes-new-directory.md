# A repeated `declare-lost` excluded the host's next directory

Found by the simulator, in seed 18774 at 97531ac. An emptied host joined, and was then refused as lost while the catalog listed it as active.

**Cause.** A call for a host that is already lost declares it again, to cover a directory that has joined without registering. After a
failed attempt, the call took the state "lost" of the first declaration for its own result, and succeeded. The operator emptied the
directory. The command then committed between the new directory's join and its registration.

**Fix.** The call succeeds only once the record's version has changed, after which its command has no effect.

**Cost.** A repeated call needs another probe of 2 ET after a failed attempt.

**Test.** `TestRegression_RepeatedDeclarationExcludesNoLaterDirectory`.
