# Links to hosts that share no group are kept

`raft.Environment.Links` has a link for every host that this process has exchanged a frame with, and each tick visits all of them.
The list is bounded by the hosts that the cluster has had since the process started.

| Links, none shared | One tick of a loop without groups, three runs | Heap |
|---|---|---|
| 8 | 0.4-0.7 µs | 7 KiB |
| 1,000 | 17-19 µs | 0.9 MiB |
| 3,000 | 71-81 µs | 2.7 MiB |

These links had no frame buffers; a used lane may keep up to 64 KiB more. At ten ticks a second, 3,000 links take under 0.1% of a core.

Dropping them was rejected by reasoning. `Link.Index` indexes the peer table, and the rollback check tells members from contacts by it.
Replicas hold pointers to links. A peer's record is also this host's evidence of that peer's rollback, so it must outlive the last
shared group. A second list of the active links would save the time but not the memory, and the time is too small to justify it.
