# A host that restarts during an overload of the disks stays behind (open)

- **Found by:** a model that tested overload on real processes.
- **Symptom:** Calls on the restarted host time out, in the groups in which it is behind, and it adds no redundancy there. With 3,000 groups and 2 s of downtime,
  that fell below 1% of its high-priority calls after about 20 s. With 7 s of downtime, and no snapshots, it lasts for as long as the overload.
- **Cause:** The intake limit keeps the majority's disks busy. An equal disk then has no bandwidth for a backlog. The headroom of a group needs a saturated state
  machine, and a rate that each group can measure by itself. A host whose disk is always slower falls behind in the same way.
- **Tried, and not kept:** Each host that limited its intake paced its dispatches to three quarters of their rate, while it or its followers lacked entries that had
  been committed for an ET, and that lag shrank.
  - In virtual time the host caught up in 5 to 18 s after 4 s of downtime. The lagging host had to pace itself too, or it took the bandwidth that the others had freed.
  - On real processes the gain was small: with 3,000 groups the timeouts ended after 18 s instead of 21 s or more, in two runs of three.
  - A paced host cannot tell when the overload has ended, and the lagging host's reference rate is near zero. Either would refuse calls of a moderate load for a whole
    catch-up. Pauses to measure the rate again would let each host in turn take the freed bandwidth. That was reasoned, and not run.
- **Next:** The hosts need one decision. The lagging host could report its backlog in bytes, and the rate at which it writes.
- **Test:** `TestHostThatRestartsDuringAFloodCatchesUp`, which is expected to fail.
