# Pebble overwrote a volume that was mounted late

Found by a model that looked in `pebblestore` for the same mistake as in the data directory. A host started without its database's
volume. After the mount, the running process replaced and deleted files of the real database.

## Cause

Pebble locks a file of the directory, but creates, renames and removes by path.

## Fix

Before each such operation, the filesystem's wrapper compares the directory's device and inode with those at `Open`, and otherwise
fails the database. The next start uses the volume.

Working through the directory's descriptor was rejected on paper: Pebble's file type, with its preallocation and range syncs, can only
be opened by path. So a mount between the comparison and the operation can still cost one file, which the next `Open`
[treats as damage](pebble-loses-earlier-batches.md).

**Cost.** One `stat` for each file that Pebble opens, and an exit after the mount.

**Test.** `TestReplacedDirectoryIsLeftUntouched`.
