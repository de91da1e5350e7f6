# A later `ProposeAsync` committed before earlier ones

Found by a model that flooded sixty groups, and made a burst of calls in another, with one of a high priority among them. A second model found it by reading.

**Cause.** The ceiling held an ordinary proposal, and the pass went on. A high proposal then raised the limit, so the next ordinary one passed. The
backlog's queue holds a whole priority, but new proposals are in another queue.

**Fix.** Once the ceiling has held a proposal, it holds every ordinary one for the rest of the pass.

**Cost.** None.

**Test.** `TestProposalDoesNotPassOneThatTheCeilingHasHeld`.
