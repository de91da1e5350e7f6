# A rebuild on restarted survivors lost the catalog's last command

Found by a model that tested the catalog. A destroyed group existed again after the rebuild.

**Cause.** A replica stored its commit index only with its next entries, and without a leader it applies no further.

**Fix.** A replica of the catalog stores each new commit index. Importing the uncommitted entries was rejected: another leader may
have replaced one that creates a group, and that record would halt the real group.

**Cost.** Up to one more write on each member for each commit of the catalog. A command whose commit no survivor has learned is still lost.

**Test.** `TestRebuildAfterARestartKeepsTheLastCommand`.
