# Decommissioning the lost hosts left a pinned group with one voter

Found by a model that tested the operator's tools. Every command succeeded, and the cluster was healthy.

## Cause

A recovery makes the lost voters learners. The planner removed a leaving learner, and only a voter count made it add another.

## Fix

In a pinned group, a leaving learner that replaces no voter is itself replaced.

**Cost.** The decommission is refused if no host can take its place; `members remove` drops the learner.

**Test.** `TestDecommissionReplacesTheLostVotersOfAPinnedGroup`.
