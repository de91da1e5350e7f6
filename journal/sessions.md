# Safe retry after Unknown

## Problem

A proposal that ends as `Unknown` may have committed, so proposing it again may apply it twice. In the fault test (a
one-way cut and a crash in every round, 320 commands), 79 to 136 calls a run ended as `Unknown`.

## Who issues the client id

| Option | Result |
|---|---|
| The caller chooses an id, and its first command registers it | Rejected. An evicted client that retries its first command looks like a new one, and is applied twice |
| The id is the index of a registration entry | Rejected. A recovery or a restore reuses indexes, and every group has the same ones, so a new client could inherit another's records |
| `RegisterClient` draws 64 random bits and proposes them once | Chosen. Only a registration adds a client, and the library commits one call at most once. It rests on the same assumption as replica ids |

## What is kept for each client

| Option | Result |
|---|---|
| The highest sequence number | Rejected. Forwarded proposals commit out of order, so a command that was never applied would be reported as a duplicate |
| One FIFO of records for the whole group | Rejected. At 100,000 commands a second, 65,536 records last 0.65 s, less than the 2 s after which a call first returns `Unknown` |
| The same fixed window for all clients | Rejected. A window that suits a pipelining client leaves room for few clients that wait for each result |
| A window that the client declares, as a ring indexed by `sequence % window` | Chosen. One comparison decides: the record is lower (apply), equal (duplicate) or higher (expired) |

The bound is a format constant: 65,536 slots a group, of which a client takes its window plus 3. A registration evicts
the least recently used clients. Time plays no part, since replicas would disagree about it. A record also holds the
command's CRC-32C, so that a client that resets its counter gets an error instead of a false `Committed`.

The snapshot header is 9 bytes without clients. A full table encodes to 785 kB in 2.5 ms, on the apply worker
(`go test ./internal/session -bench .`, one run on a busy machine). A plain proposal pays two comparisons of its entry
kind, and no allocation.

## Values and outcomes

`Apply` returns `any`, which a snapshot cannot hold. Each replica keeps the values of the commands that it applied
itself, one for each slot, so their number is bounded and their size is the state machine's choice. After a restore the
duplicate is `Committed` at the original index, with `ErrValueUnavailable`: a nil value with a nil error would be
indistinguishable from an `Apply` that returned nil.

The plain path reports `Committed` as soon as the entry commits. That is wrong for a session entry, which may be a
duplicate of another index or be refused, so it stays `Unknown` until it is applied. A refusal is `Unknown` too, not
`NotLeader`: the latter invites a retry under a new id, and an earlier call may have been applied.
