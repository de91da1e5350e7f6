# Write-ahead log: telling a crash from a loss

Recovery must accept any torn last write, and must notice every other missing byte, copy or restore, without a second
sync on the commit path.

## Torn tail or damage

A frame is written only after its predecessor is durable, so any valid header proves the preceding frame durable.
Recovery searches the rest of the file for the random log id instead of trusting a length field. Header checksums are
seeded with file number and offset, because an entry may contain a copy of the log.

That leaves the end of the log unprotected. Options for a missing or shortened last file:

| Option | Result |
|---|---|
| Each segment names its predecessor | Nothing names the last segment |
| Rename files to their segment number | A directory sync on every rotation, and a missing last file is still invisible |
| **The metadata lists every file and its size** | Chosen. Files are created sparse at full size, so the list changes only when the pool does, and a rotation costs nothing |

If `Write` finds no spare, it extends the current file. A [seal](bugs/damage-that-resembles-a-torn-tail.md) reveals a truncation
of that extension.

## Restores over existing files

`cp -a backup/. data/` keeps the inode and birth time, and can restore the modification time. The change time moves, but
so it does for `chown`, which must not count. No file attribute separates the two. A file *name* does: a restore cannot
undo a rename, so it recreates the backup's progress marker as a new file. The marker also proves frames durable, which
covers damage to the last batch after a clean close.

Wrong guess: that the rename needs no sync, since both names are true. It is safe, but 3 of 1,000 seeds lost enough
renames in a power loss to hide a rollback of one file by more than two marker intervals. With the directory sync, 4 KiB
writes had p50 186-218 µs against 185-215 µs, and p99 461-1234 µs against 468-1159 µs (three alternating runs; the
longest write was 30 ms in one run with the sync, and about 5 ms in the other five).

## File identity on other filesystems

Two assumptions failed on real mounts. On ext4 with 128-byte inodes there is no birth time, and an outdated `cp -a`
restore that was given the same inode numbers passed as intact; the inode generation now stands in. On overlayfs the
first open for writing copies a file up and changes its birth time, so an adoption was followed by two starts that
reported a copy; files are now opened before their identity is read.

## Identities that change although the file does not

Identities were compared for equality. Under gVisor (`runsc` 20221219) `statx` claims a birth time and returns zero, and
inodes are numbered in the order of access, so every start found a copy, also after an adoption. A birth time that becomes
zero or appears had the same effect. When all hosts restart, that stops every group.

| Option | Result |
|---|---|
| Never compare inode numbers | Rejected. On macOS copy tools preserve the birth time, and on NFS there is none |
| Record a change time, and trust a file that still has it | Rejected on paper. Kubernetes changes a volume's group at every mount, with the same values, which is then a copy |
| Compare the fields that are valid on both sides | Chosen. `vfs.OS` reports no inode number on 9P and FUSE unless a birth time or a generation comes with it |

Under `runsc`, the original, a `cp -r` and a `cp -a` were all copies before. Now only the `cp -r` is one: no attribute
there separates `cp -a` from `chown -R`.

`rsync --inplace` was suspected of hiding a restore, since it keeps inodes. With a copy of a stopped host, all five
variants tried on ext4 were detected (plain, `--delete`, `--delete-before`, `--existing`, and that with `--delete`), by
the marker's name. It passed as intact, and lost an acknowledged write, in 3 of 3 runs in which the copy came from a
running host that was killed before its marker advanced; with 12 s between the two it was detected. What is left then
equals a crash at the time of the copy followed by `chown`, so no sound local check exists short of a rename and a
directory sync for every batch.

## Format 2

Only the metadata's version changes, in the update that also records a loss. A separate rewrite before recovery would be
simpler, but it renews the metadata's own identity, and so hides a replaced metadata file. Unpacking a sample makes it a
copy, and adopting it would migrate it, so the samples list their files' original identities for the tests to report.

## Rewriting the last batch at start

Rewriting it in place would touch synced blocks. It is copied into a new segment instead, which is the same path as the
retry after a failed sync. The copy must not go into a file that only this possibly unsynced frame declares unneeded.
Random schedules never hit that case: it was one of three, among twelve deliberately removed guards, that the model test
missed. Each of the three now has its own test.

## After damage

Stopping at the first bad frame would lose nearly everything, because the oldest segment holds little but dead records.
Joining entries across a gap is wrong, because the gap may hold a truncation. So each unbroken run of frames is replayed
alone, and each group keeps the latest run that yields a snapshot and a contiguous log. The result is copied to new
files and committed by one metadata update, so that normal replay never has to handle a gap.

## Index and relocation

An extent is 12 bytes and is keyed by its *last* index, which compaction never changes. A relocated record therefore
replaces exactly one extent in place. Merging a group's relocated records was rejected on paper: it moves the rest of a
possibly huge slice under the lock. For the same reason replay collects relocated records in a side list and sorts once.

Live records are found through the index, not by parsing the segment, so damage in dead records blocks nothing. The
search is 10% of the CPU with 30,000 groups at 0.9 million entries a second.
