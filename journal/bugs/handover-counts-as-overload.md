# A handover turned a burst into an overload

Found by the simulator, in seeds 7103177 and 91008942. A call was refused with `ErrOverloaded` during a graceful handover.

**Cause.** A backlog is an overload after ET/4, and the time in which the transfer held all proposals counted towards that.

**Fix.** The wait for a commit across a change of term is left out of the backlog's duration.

**Rejected.** Restarting the duration in each term would never detect an overload while terms are shorter than ET/4.

**Cost.** An overload is detected later by the duration of the elections in it.

**Tests.** `TestBacklogOfAHandoverIsNoOverload`. `TestShortTermsHideNoOverload` guards the other direction.
