# `Session.Propose` on a stopped group gave an error that counted as retryable

Found by a model that stopped a group during a session's registration.

**Cause.** The session kept only the text of a registration's error. After an unknown attempt, it also dropped the cause that ended the retries.

**Fix.** Both errors wrap the permanent cause.

**Cost.** None.

**Test.** `TestSessionErrorKeepsThePermanentCauseOfAnEarlierAttempt`.
