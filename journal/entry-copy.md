# Protecting the log from Apply

`Entry.Data` aliased the replica's log. When the followers committed an entry before a slow leader had encoded it, an
`Apply` that modified the bytes put them in the leader's log under a valid checksum.

| Option | Result |
|---|---|
| Compare a checksum before and after `Apply`, and halt | Rejected on paper. The writer or a sender may read the bytes before the second check |
| One allocation for each entry or each run | Rejected on paper. With many groups most runs have one entry |
| A chunk for each group | Rejected on paper. 4 KiB for each of 30,000 groups is 117 MiB |
| Shared 4 KiB chunks that are never reused; entries above 512 bytes are cloned alone | Chosen |

`BenchmarkApplyOneEntry`, three alternating runs on a busy machine with 32 cores, in nanoseconds:

| Entry | Without the copy | With it |
|---|---|---|
| 16 bytes | 23-29 | 60-96 |
| 128 bytes | 27-30 | 140-251 |
| 4 KiB | 20-29 | 3,597-4,765 |

That includes garbage collection in a nearly empty heap. [admission.md](admission.md) has the effect on a whole host.
