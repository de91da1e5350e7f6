# `pebblestore` takes archived files for deleted ones

Found on real processes by a model that tested the storage. With `pebble.ArchiveCleaner`, each archived log caused a warning and a flush,
and the first archived manifest ended the process.

**Cause.** The check for deleted files, added in e754ace, dropped a path in `Remove` and `ReuseForWrite`, but not in `Rename`.

**Fix.** `Rename` drops the old path too, at no cost. `TestArchivedFilesDoNotCountAsDeleted` shows it.
