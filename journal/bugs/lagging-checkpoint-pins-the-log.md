# A lagging checkpoint pinned a flushed log, and a full host stayed full

Found on real processes by a model that tested the storage.

**Symptom.** A host with 40 groups in `pebblestore` commits 170 MB in three seconds, and idles. Most checkpoints stay at the first few indexes,
although the databases have flushed everything. Once another program fills the volume, the host refuses every command, and keeps 227 MiB of log.

**Cause.** For a database that syncs with a lag, `selectCheckpoint` stores the checkpoint of an earlier call. The loop still recorded the size of
the log at the current index, so the entries between the two indexes made no further checkpoint due. Only new commands did, which a full host refuses.

**Fix.** The deferred checkpoint keeps the size of the log at its own index, and is stored with that.

**Cost.** One more checkpoint after a burst of commands.

**Test.** `TestCheckpointReachesTheLastCommandOnceAnIdleDatabaseHasSynced`.
