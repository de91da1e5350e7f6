# A diverged replica that missed a check kept serving

Found by a model that tested the storage. The replica was paused across the last check of a group that then stayed idle.

## Cause

Each hash is sent once. A replica without a verdict asked for another check only after a start or a restore.

## Fix

A replica asks again after 10 election timeouts, as long as the silent voters could still give a hash a majority. Earlier releases
answer that request too. Asking after half an election timeout was rejected on paper: with a slow hash, each check would cause the next.

**Cost.** An idle group in which too few voters answer appends a check every 10 election timeouts.

**Test.** `TestReplicaThatHasMissedTheLastHashCheckIsCheckedAgain`.
