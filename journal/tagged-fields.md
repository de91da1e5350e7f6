# Tagged fields

## Problem

With frozen formats, each new fact was inferred from other values or hidden in one: a learner with host id 0, a size of 2^64 − 1,
"bytes remain" with padding for the earlier optional fields. `HardState` had used all eight flag bits. An earlier build ignored such a
field even where that was unsafe.

A replacement had to write the old bytes until an upgrade is finalized, and to cost nothing on the commit path.

## Options

Only the last was built. The others were rejected from the encodings alone.

| Option | Result |
|---|---|
| Protocol buffers | A dependency, and a second encoder for every type until the finalization |
| A list at the end of each record | A hard state, a membership and a snapshot are followed by other data, and a peer state ends with another one |
| One escape value for each type | Five mechanisms, of the kind that was to be replaced |
| A list behind an overlong varint, `80 00` | No encoder has written those bytes, so the list fits before any varint. An empty list has no bytes |

One method, `visitFields`, both encodes and decodes, so the two cannot disagree.

Encoding and decoding one frame trailer, on one core of a busy machine, alternately:

| Build | Time in three runs | Bytes | Allocations |
|---|---|---|---|
| Before | 174, 122, 148 ns | 67 | 0 |
| After | 157, 170, 167 ns | 69 | 0 |

The noise exceeds the difference. The two bytes are a longer length, because the largest trailer nearly filled one byte.

## Who may use a field

- **The log raises the format version,** before the first batch with a tagged field. No caller can forget that, and a follower can store
  whatever its leader sends. The finalization is itself a tagged field of the host state, so it needs no second mechanism.
- **The gate is the durable finalization.** A database is written outside the log, and must not get ahead of the directory's version.
- **A peer's version comes from its frames,** so the simulator has it too. A frame is queued before its connection exists, and the peer can
  be rolled back in between. Dropping such frames would stall a peer that only answers. The transport therefore sends their trailers with
  Hello, and the reply corrects the sender.

## Wrong guesses

- *Only the catalog needs to spread the finalization.* A host could then store a tagged entry, lead before the catalog had told it, and send
  the entry to a rolled-back peer. Each trailer now carries the finalization, in a spare bit, and is processed before the messages.
- *A directory that was finalized offline finalizes its catalog.* A host registered only when its settings had changed, and a test found the
  other four hosts still at version 5. It now also registers when the catalog's minimum is below its own.
- *Raising the rules to 6 changes nothing before the finalization.* The first command of a new cluster finalizes its rules, and the import
  that begins a rebuilt catalog looks like one. A rebuild ended the rollback silently. The previous release applies the same log, so the
  rule stays, and the import carries only the finalized rules.
- *Passing `visitFields` as a function value is free.* The codec then escapes to the heap, which the allocation test of the log's batches
  showed. Encoders call the method directly.

## Protocol version 4

Without its runtime branches, this build needs the catalog's rules of version 5, so each of its commands finalizes that version. During a
rolling upgrade, that would exclude any host that still speaks version 4. A host whose directory has not finalized version 5 therefore refuses
the previous release, and accepts its own, as after a full stop. An empty host cannot know, so one that joins such a cluster does finalize version 5.
