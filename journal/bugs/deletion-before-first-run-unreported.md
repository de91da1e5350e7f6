# `DeleteGroup` before the first run never called `OnDeleted`

Found by a model that tested the core. A program without `OnUnknownGroup` deleted a stored group and started it again. `OnDeleted`
was not called, so its database kept the deleted state.

## Cause

A flag excused the next run from reporting a deletion that the program had asked for, although the documents promise a call for
every deletion.

## Fix

The flag is gone.

**Cost.** That next run stops at once and makes the call, as documented, so the program must start the group once more.

**Test.** `TestNextRunReportsADeleteGroupThatPrecededTheFirstRun`.
