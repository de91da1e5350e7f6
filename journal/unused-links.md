# Links to hosts that share no group

`raft.Environment.Links` had a link for every host with which the process had exchanged a frame, until it ended.

| Links, none shared | One tick of a loop without groups, three runs | Heap |
|---|---|---|
| 8 | 0.4-0.7 µs | 7 KiB |
| 1,000 | 17-19 µs | 0.9 MiB |
| 3,000 | 71-81 µs | 2.7 MiB |

These links had no frame buffers; a used lane may keep up to 64 KiB more. At ten ticks a second, 3,000 links take under 0.1% of a core.

We first rejected dropping them, for three reasons. Each has a small answer:

| Objection | Answer |
|---|---|
| A peer's record is this host's evidence of that peer's rollback | That part stays, as it does on disk: one `wire.PeerState`, a directory id and a time |
| `Link.Index` indexes the peer table, and the start tells members from contacts by it | Both lists are compacted together, and never while the start is being verified |
| Replicas, also stopped ones, hold pointers to links, and compare them | See below |

About 15 fields point to links. A pass over them would break silently when someone adds one. Instead a released link is reset, and
the environment keeps a weak pointer to it. If anything still refers to it, the next use finds the same object; otherwise it gets an equal
new one. The simulator therefore stays deterministic. A link is released after 60 ET without use.
