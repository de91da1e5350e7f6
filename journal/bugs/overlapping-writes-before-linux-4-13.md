# Overlapping writes could hide a failure before Linux 4.13

**Found by** a model that reviewed the code's assumptions about the kernel. It was not reproduced: no such kernel was at hand.

**Cause.** The library runs from Linux 4.11, but a failed writeback is reported to every descriptor only from 4.13. Earlier, an overlapping write can take
its predecessor's error, so that a lost frame is acknowledged.

**Fix.** `vfs.OS` allows overlapping writes only if `uname` reports 4.13 or later. **Cost.** One write in flight on older kernels.

**Test.** `TestSyncsOverlapOnlyFromLinux413`.
