# Tests that failed now and then

Found by models that repeated the tests on a busy machine.

| Test | Rate | Cause | Change |
|---|---|---|---|
| `TestStuckGroupDoesNotThrottleTheBurstOfAnother` | 16 of 480; none of 480 at 3c8ef8d | It bounds a burst by seven syncs, to count the window's rounds. A frame that extends its segment [syncs its seal](damage-that-resembles-a-torn-tail.md) too, and the burst took up to nine | The seal's sync has no latency in this test: none of 800. It fails 24 of 24 with a `maxGain` of 2. The additional syncs remain as a cost of the seal |
| `TestGroupRestoreSurvivesAPowerLossAtEveryStep` | Once | A restore had more than 47 writes and syncs | 80 steps |
| `TestPipelinedRequestsReachLeaderAndReadTheirWrites` | Once | From reading: the client avoids a slow host, so one burst may miss it | The burst repeats until every host has served a read |
| `TestOverloadOfTheCatalogEndsByItselfAndSparesRunningGroups` | Once; not in 10 repetitions | From reading: `Close` is bounded, and returned during a slow sync | The fixture waits for that sync |
| `TestRestoreRefusesAnUnrelatedGroupWithTermsFromTheClock` | 1 of 500 | Two random lineages look related in one case of 1,000 | [The restore compares the clusters too](restore-relates-groups-by-chance.md) |
| `TestMissingAddressIsReportedUntilItIsSet` | 3 of 2,400 | A member asks its peers for a missing address within 100 ms, and the test had to poll inside that interval. Two earlier guesses only moved the interval | The host is isolated and removes the address, so the problem lasts until the test sets it |

## Tests in real time

At a load average near 300 on 32 cores, `cmd/termraft`, `scheduler`, `internal/fleet`, `test/audit` and `test/upgrade` failed. The hosts
reported stalled disks and calls without a result within 2 ET, and the audit's processes were stalled for 97% of the time. P4 excludes
such delays. The same packages passed at load averages up to about 160, so no limit or checker was changed.
