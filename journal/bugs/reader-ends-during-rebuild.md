# `ReadEntries` ended with `ErrRebuilding`

Found by a model that tested the core. `RebuildReplica` ended a waiting reader on that host with an error that its documents do not list.

## Cause

A rebuild ends all calls of its replica, including the reader's wait for the next entry.

## Fix

The reader repeats that wait. It continues after a cancelled rebuild, and gets `ErrCompacted` if the snapshot has replaced its next entry.

**Cost.** The reader polls during the rebuild.

**Test.** `TestReaderWaitsThroughARebuild`.
