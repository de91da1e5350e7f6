# Running every planted defect in CI

Each planted defect had a build of its own, which took far longer than the test that caught it. CI therefore ran only the defects
whose file had changed since a record of fingerprints. Refreshing that record was slow, and it hid a real survivor: a
change in other files of the planner had made "planner prefers no peers" harmless.

| Option | Result |
|---|---|
| Fingerprints of the whole package, or of all that a test links | Not built: any change of the protocol would select nearly all defects again |
| A switch for each defect in the production code | Not built: it would ship |
| One build, in which each function with a defect has a copy that an environment variable activates (chosen) | All 397 in 60 s on 12 cores, 633 s of CPU time |

A defect outside a function, such as a constant, still gets its own build. The record remains as a hint that cannot become invalid.

The control used to run the whole suite without a defect, which CI does anyway. It now repeats the test, or the seed, that caught
each defect. A stage that crashes or hangs no longer ends the search, because another schedule may do that before a rule sees the defect.
A defect may survive 10,000 seeds; after a change of the schedule, the rarest one needed 509.
The package's own test compiles all copies, so a rename that breaks a replacement fails at once.

## CI

The last run before this change took 830 s: 50 s of static checks, then 407 s for the root module's tests in real time, and
373 s for the other modules, the upgrade and the installation, in turn. The last part now runs beside the second. The CPU-bound
checks, 560 s in turn, run as four jobs at the lowest priority, and begin before the static checks.
