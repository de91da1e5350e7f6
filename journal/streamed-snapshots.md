# Streaming a database's view

## Problem

To catch up a replica of a database, the leader wrote its state to a file, the receiver wrote that file again, and `Restore` wrote it a
third time. Each file also raised its host's reserve by its own size. A new leader saved the state again, so on a slow volume the leader
changes that the saves caused kept the saves going. With the [I/O budget](io-budget.md) alone no proposal failed, but two writes on the
receiver kept a rebuild below half of the volume's bandwidth.

## Decision

A leader with a checkpoint offers that, with the followers that have caught up. When the receiver has a slot, it asks one of them for a
view, so the state is captured at the start of the transfer and not at the first offer. It pulls chunks with the
[window of a file](snapshot-streams.md). The source keeps the bytes that the receiver has not written, since a view cannot repeat them.

A `StagedRestorer` takes the stream directly. Its staged state replaces the file in the existing order of steps: durable first, then named
by the log, then restored. So the recovery after a crash is that of a file, with one addition: the commit consumes the staged state, and
must therefore be repeatable.

| Option | Result |
|---|---|
| Commit the staged state, then write the log | Rejected on paper. A crash between them leaves a database ahead of its log, without the sessions, and the old state is gone |
| `Restore` from the network | Rejected on paper. A source that fails halfway leaves a voter without any state |
| `internal/pull`, which backups use | Rejected on paper. It has a fixed window of 2 MiB, and runs outside the loop, so the simulator would not cover it |
| `iter.Pull` instead of a goroutine and a pipe | Rejected on paper. It is fatal if the view locks its thread, as some cgo databases do |
| Streams for states in memory | Not built. Their file exists anyway, on both hosts |
| Unconfirmed streams, with the rules for releasing them | Not built. A stream's last bytes wait for a check that confirms its source. A bare majority, a dispute or an unconfirmed copy takes a stored snapshot, so [those rules](confirmed-snapshots.md) exist once |
| Zones for the choice of the source | The loop knows round trips, but no zones. The nearest source wins, in steps of a factor of four, and among equals a follower |

A source's term may not exceed the receiver's. Otherwise the state could have entries that the receiver's own leader lacks, which that
would take for a conflict.

Each member keeps the log after a snapshot that is being fetched, also from a file, up to 64 MiB or eight times that snapshot.

[io-budget.md](io-budget.md#results) has the measurements.

## Wrong guesses

- **The source can wait 30 election timeouts for its receiver.** One lost message then pinned a view for that long, and four of the
  simulator's first 1,200 seeds did not settle. Both ends now wait for as long as the stream has run.
- **A stream needs no size before it ends.** Six streams of unknown size were admitted at once, and their restores filled the volume. The
  reservation now grows with the stream, and one that is refused remembers how far it came.

## Limits

- A stream starts over if its source restarts. After more failures than there are sources, the receiver asks for a stored snapshot.
- The size class of a stream is known only from its first MiB. Without a free slot, that MiB is read twice.
- A halted replica takes the stream into a file, because its database must stay as it is.
