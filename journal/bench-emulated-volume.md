# Emulated volumes in the comparative benchmark

## Problem

On a fast local disk, termraft had half the p99 of etcd/raft. On disks with a cloud volume's latency the two tied, and
`bench/peers` could not show that without a patch to the library.

## Options

| Option | Result |
|---|---|
| Delay writes inside `vfs.OS`, as the throwaway patch did | Rejected: it puts test code into the library, and `build-revision` would have to patch each revision |
| Wrap `Config.FS` with `internal/testkit/volume` | Chosen. `build-revision` redirects an older adapter's call of `termraft.Open` |

A wrapped filesystem bypasses the [blocking write](blocking-write.md), which releases the writer's processor. So termraft's syncs of
up to 64 KiB sleep in the same way. That was not measured by itself. The other systems sleep in an ordinary system call, as they sync.

dragonboat accepts a wrapped filesystem only of its type `ErrorFS`. For hashicorp/raft, the delay surrounds `StoreLogs`.

## Check

One run of 2 s after a warm-up of 2 s, at 60,000/s on `cloud`, with five hosts of two cores:

| | p50, ms | p99, ms | p99 with the patch | Device bytes for a payload byte |
|---|--:|--:|--:|--:|
| `termraft-blocking-any` at 91aca88 | 7.84 | 11.5 | 10.8 | 3.65, while the log is still zero-filled |
| `etcd-any` | 5.86 | 12.4 | 10.6 | 1.33 |
| `floor` | 3.46 | 4.93 | 4.7 | 1.38 |

Unlike the patch, the volume charges no journal commit for a write that allocates blocks.

## A wrong charge

In a new log's first seconds, every host stalled for 15 to 28 ms whenever it added a segment file. We suspected the zero-filling of spares. It was the
reserve, which grows with the log: `vfs.OS` allocates it with `fallocate`, but behind the volume's wrapper it was written as zeros, 4 to 16 MiB at a time. The
volume now leaves that file alone, for every revision of termraft. Figures from before that, with a warm-up below 3 s, overstate p99 and the device bytes.
