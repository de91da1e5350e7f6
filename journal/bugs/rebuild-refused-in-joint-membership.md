# A catalog without a leader refused every rebuild

Found by simulator seeds 7019046 and 91010331. Two hosts had a joint membership that needed a third, which could not vote and alone
stored the final membership.

**Cause.** The census judged only the latest membership of any host.

**Fix.** The latest membership among the replicas that can vote needs a majority too. It costs nothing.

**Test.** `TestCatalogHasNoMajorityIfItsVotersCannotLeaveAJointMembership` has that census.
The simulator's script `TestRegression_CatalogThatCannotLeaveAJointMembershipIsRebuilt` reaches it through faults.
