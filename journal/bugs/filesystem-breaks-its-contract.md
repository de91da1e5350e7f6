# A filesystem that breaks its contract loses entries (open)

The log relies on [three properties](../../docs/internals/disk-format.md#what-the-filesystem-must-provide) that it cannot verify. Each test models one violation, and is expected to fail.

| Violation | Result | Why the log cannot tell | Test |
|---|---|---|---|
| Syncs are ignored | After a power loss, confirmed entries are missing and no loss is reported | The disk equals that of a crash before the write. Only a peer's watermark can reveal it | `TestFilesystemThatIgnoresSyncsLosesNoEntrySilently` |
| Locks are ignored | A second process begins a new segment, which supersedes the later frames of the first | Those frames look like a failed write | `TestFilesystemThatIgnoresLocksLosesNoEntrySilently` |
| A power loss tears a page of several blocks | Earlier frames are lost, which is reported as damage | Frames are aligned to 4 KiB. An alignment of 64 KiB would make each small write 16 times as large | `TestTornPageOfSeveralBlocksDamagesNoEarlierFrame` |
