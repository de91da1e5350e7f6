# Assumptions about the filesystem that no host checks

**Found by** a model that listed what [the disk format](../../docs/internals/disk-format.md#what-the-filesystem-must-provide) assumes. None was reproduced.

| Assumption | Can a host do without it? |
|---|---|
| A sync reaches stable storage | No. A device that only caches a write answers every call as one that has stored it, until the power fails. Timing proves nothing: a cache with a battery is as fast, and safe. Afterwards the disk is an older one, which peers detect unless a majority has lost power |
| `flock` excludes other machines | No. If the server grants the lock to both, each client may also serve reads from its cache, so neither need see what the other writes. Refusing all network filesystems would stop those that lock correctly, and miss a block device that two machines mount |
| A power loss damages only the blocks that the host is writing | Partly, and that is **not done**. See below |

## A kernel that writes back more than the changed block

With 64 KiB pages, or large folios on XFS before Linux 6.6, a write may send the unchanged blocks of earlier frames to the device again. That is harmless if the device
writes each sector whole. One that garbles sectors at a power loss damages acknowledged frames. On a minority, that is within the fault model. It loses entries only on a majority at once.

| Option | Result |
|---|---|
| Pad each frame to the page size | Rejected on paper. It takes 16 times the log for small frames, also on filesystems that write back single blocks, and does not cover large folios |
| Write the log with `O_DIRECT` | It would remove the assumption. It needs aligned buffers, a fallback for filesystems without it, and reads of recent entries from the device. No such kernel was at hand to test it on |
