# The links on a decommissioned host's page changed their order

`TestDecommissionedHostSaysThatItCanBeSwitchedOff` failed once on a busy machine: the first link led to host 2 instead of host 1.
It passed 24 more runs.

## Cause

The links followed the table, which sorts hosts by their problems. A decommissioned host loses contact with the others at
different times. That is from reading; the failing page was not saved.

## Fix

The links ascend by host id.

**Cost.** None.

**Test.** That test, unchanged.
