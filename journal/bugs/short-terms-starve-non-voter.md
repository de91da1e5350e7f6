# Short terms kept all entries from a distant non-voter or learner

Found by a model that checked clients' histories. At four step-downs a second, such a replica got no entry, and all its calls timed out.

**Cause.** Each leader spent one round trip on the replica's id, which no membership lists, one on a rejected append, and one on a
match search. The term ended before the first entry was sent.

**Fix.** A replica keeps the reported ids for its later terms, also an id that arrives after its term has ended. If a follower has
acknowledged nothing in the term, and its rejection names an entry of the leader's log, entries follow without a search.

**Cost.** One id in memory for each such member. Like a voter, a replica that is behind needs one term that outlasts a round trip.

**Test.** `TestDistantNonVoterAppliesDuringShortTerms`.
