# `StartGroup` adopted a replica that was stopping

Found by a model that tested the core. After a `Stop` that had timed out, `StartGroup` returned nil, and the group never ran.

## Cause

A replica from `OnUnknownGroup` stayed available for adoption after the program had stopped it.

## Fix

`Stop` ends that availability, so `StartGroup` returns `ErrGroupRunning` until the stop has finished.

**Cost.** None.

**Test.** `TestStartGroupDoesNotAdoptAStoppingReplica`.
