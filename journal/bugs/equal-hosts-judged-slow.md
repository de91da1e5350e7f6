# Hosts on equally long links took themselves for slow

Suspected by a model that tested the clients. Three hosts with round trips of 70 ms, one sequential client and no fault reached term 6 or 7
in 25 s. Each leader logged that it was much slower than its peers, with 74 ms against 73 ms, and handed its groups over.

**Cause.** A host reports the lower median of its links' least round trips in the last period. A link without an answer in that period
counted as zero, or as the age of its probe. A host that measured 70 ms then compared that with a report of almost nothing.

**Fix.** Such a link counts with its last measured least round trip. The messages are unchanged.

**Result.** In two runs each, the group ended in term 6 before, and in term 2 after, with no failed call.

**Cost.** None was seen. A host of an earlier release still reports zeros until it is upgraded.

**Test.** `TestPeriodWithoutAnAnswerLowersNoLeastRoundTrip`.
