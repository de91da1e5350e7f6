# A repeated recovery deleted the newest log

Found by a model that tested the operator's tools. After a refused `recover`, a second one with all reports discarded the only log that
had 50 of 55 writes.

## Cause

The plan took any recovered lineage for the successor of the old one, even if it had never led.

## Fix

A promotion that has not served is compared by its last entry from before the recovery, and is discarded if another survivor has a
newer log. A recovered catalog leads at once, so the report now names the catalog that the host last used. The first recovery's fence
and its list of lost hosts no longer cover a host that has become a survivor; the fence would have taken the new promotion's vote.

Two releases could now choose different sources and discard each other's, so a report names the rules of its release, and `recover`
refuses others.

**Cost.** The first promotion has overwritten its commit index. If the two logs conflict after the other's commit index, `recover`
refuses, and the operator must name one host as lost. All survivors need the same release.

**Test.** `TestRepeatedRecoveryTakesTheNewerLogOfADiskThatWasFound`, `TestRepeatedRecoveryRefusesLogsThatItCannotOrder` and
`TestRecoveryRefusesTheReportOfAnotherRelease`.
