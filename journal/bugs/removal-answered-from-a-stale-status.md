# A removed host confirmed its removal after it had been added again

Suspected by a model that tested the system. Host 3 is removed, learns of that, is cut off, and is added again. `remove-member` for host 3,
sent to host 3, then answered 200, although the group kept it.

**Cause.** A removed replica refuses every proposal, and `changeGroup` took that refusal for success, so that the request can be repeated.

**Fix.** If the replica was removed before the request, the host surveys the cluster. It succeeds only if a majority of one set of voters
reports that set without this host. Otherwise the group fails, and `termraft members` asks its next host.

**Cost.** Such a repetition takes one survey, which waits an election timeout for a host that is down, and fails without that majority.

**Test.** `TestRemovalFailsOnAHostThatHasMissedItsReaddition`.

**Rejected on paper.** The catalog's record lags a change, and may be unavailable. Failing always would make a finished removal fail when it is repeated.

**Unchanged.** `groups=all` selects no removed replica, and reports no success for one. A removal of which the host learns during the request counts without a survey.
