# Pebble's reserve held nothing after a file copy

Found by a model that tested the fixes. A copied database could not restart on a full volume.

## Cause

The files have blocks but no size, so a copy has none. The refill took each name for a full file.

## Fix

It refills a file without blocks.

**Cost.** None.

**Test.** `TestReserveIsRefilledAfterACopy`.
