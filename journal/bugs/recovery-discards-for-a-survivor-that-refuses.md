# `recover` discarded a replica in favour of a survivor that refused

Found by a model that tested [the refusal of an excluded directory](recovery-of-a-host-that-was-declared-lost.md), on separate processes.

**Symptom.** Of two survivors, one had been declared lost. The other discarded a group for its log, and then its own `recover` failed. The
group's only copy was on a host that was due to be emptied. With three voters both kept the group, which stayed down.

**Cause.** Each survivor checked only its own directory. The same held for the clock, and for an error in a group that only one of them had.

**Fix.** A report carries the exclusion, and each survivor plans the part of every other before it changes anything. An excluded directory is
refused even if its plan is empty, since its votes count for no majority.

**Cost.** One survivor's error stops all of them. A survivor that promotes nothing needs a correct clock or `--used-term` too.

**Limits.** A survivor cannot check another's clock; that host then passes `--used-term`, and nothing is lost. A directory that has not run
since its exclusion does not report it. The terms of a destroyed group still require `--used-term`, since they prove that a clock was ahead.

**Tests.** `TestEverySurvivorRefusesTheReportOfAnExcludedHost`, `TestSurvivorThatPromotesNothingRefusesAClockThatIsBehind`.
