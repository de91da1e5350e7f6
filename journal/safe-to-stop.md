# Deciding whether a host is safe to stop

## Problem

Each heartbeat carried the leader's opinion of whether the group had a healthy majority without its recipient, and
`CheckSafeToStop` read that flag after half an election timeout (ET). A follower counted as healthy for ET/2 after its last
reply, and a flag stayed set until the leader was given up. With one of three hosts isolated just before the call, it
returned nil: in all six tries if that host was the leader, and also if it was a follower.

## Options

They were compared by counterexample, not by measurement.

| Option | Verdict |
|---|---|
| Wait longer | Over one ET for every call, and still a guess about delays |
| Count only replies to the previous heartbeat | Never passes on a link whose round trip exceeds ET/10, and says nothing about a silent leader |
| The host pings its peers | Proves neither the leader's links to them nor that their replicas run |
| A read barrier | Its quorum may include the host that is about to stop |
| **A read round that must be answered by a healthy quorum without the requester** | Chosen. It takes two round trips, and the leader's tick no longer computes a flag for each follower. It needed two messages, and so protocol version 3 |

A host can still fail just after it has answered. No check can exclude that.
