# Overloaded or slowed disks cut successful calls to almost zero

Found by a model that tested overload. With 3,000 groups and disks that fell from 125 to 30 MiB/s, 2 to 8 calls a second succeeded instead of
about 1,700. Entries of 64 KiB or 1 MiB at twice the disks' rate did the same. A high priority did not help, and failures lasted for up to 35 s.

**Cause.** An empty window admits one proposal of any size, and the intake limit required a shortage of CPU time. So groups x hosts x entry
size queued for the disks, which then wrote only entries whose calls had expired. Slow links had the same effect.

**Fix.** The latency of a host's commits now sets the intake limit too: see [commit-queue.md](../commit-queue.md), which has the figures, the
cost and the failed attempts.

**Tests.** `TestFloodOfManyGroupsIsRefusedAndKeepsTheCapacity` and `TestGroupsWithoutAMajorityDoNotProlongAnOverload`.

**The onset.** That limit needs late commits, so the calls of an overload's first half second were admitted. At five times the capacity they were seconds
of work, and calls of all priorities ended as `Unknown` until that was written. They now wait for [the host's window](../host-window.md):
`TestOnsetOfAFloodFailsNoHighCall`.
