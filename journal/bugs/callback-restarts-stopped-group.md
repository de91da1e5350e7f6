# A slow `OnUnknownGroup` restarted a stopped group

Found by a model that tested the core. The program started and stopped a group while the callback ran. The group then ran again.

## Cause

The host checked for a stop before the callback, but not when it registered the result.

## Fix

The registration repeats the check under the mutex.

**Cost.** None.

**Test.** `TestSlowOnUnknownGroupDoesNotRestartAStoppedGroup`.
