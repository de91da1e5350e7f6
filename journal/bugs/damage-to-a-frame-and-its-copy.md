# Damage to the last frame and to its copy looks like a torn write (open)

**Found by** the design of [the copies](damage-that-resembles-a-torn-tail.md).

**How it shows.** A host acknowledges a sealed write and loses power. Both the frame and its copy are then invalid, and the unsynced seal is gone. The host starts
without the entry and keeps its vote. If the entry had a bare majority, the hosts that lack it can elect a leader.

## Writes that are lost whole: no protocol can exclude it

Take voters A, B and C, and let a host sync any number of records, in any order, before it acknowledges.

| | Run 1 | Run 2 |
|---|---|---|
| C | Cut off | Cut off |
| Leader A | Sends entry e to B | The same |
| B | Loses power before e is durable | Syncs all its records and acknowledges. It loses power, and all those records read as in run 1 |
| e | Is not committed | Is committed, since A and B must serve without C |
| Then | A stays down, and B and C are connected | The same |

B and C have the same disks and get the same messages in both runs. In run 1 they are a healthy majority after ordinary faults, and must elect a leader. In run 2 that loses e.
So every design either stalls in run 1, or assumes that at least one of B's records survives. More records only make run 2 less likely.

| Option | Result |
|---|---|
| Sync the seal too, as a third record | Run 2 then needs three damaged files. Every commit takes two syncs in a row, which failed two tests when it was built |
| Withhold the vote whenever a start finds an invalid tail | A torn write leaves one, so a power loss of a majority would stop every group. A write that is lost whole leaves none, so run 2 remains |
| Commit only with all voters | A single crash stops the group |
| Let peers remember the acknowledgement | They do, in their watermarks. In run 2 only A knows, and it is down |

## Writes that are garbled: a trade-off against latency

This entry first claimed that no fix is possible at all. A model that tested the log showed the gap: it flipped one bit in the body of the frame and one in that of its copy, on one
of three hosts, and a linearizable read lacked the command. The argument above needs B's records to read as in run 1. Garbled records do so only because the frame and its copy are written
concurrently, so that one power loss can tear both.

If the second record were written *after* the frame's sync, a power loss could tear only one of the two. An invalid frame beside a second record that is neither valid nor its previous content
would then prove damage, and run 1 would not stall. That costs two consecutive syncs for each commit while a voter is absent, and on every sole voter. It was not built, so this case is an open bug:
`TestDamageToTheBodiesOfTheLastFrameAndItsCopyIsReported` is expected to fail.

With concurrent writes no reader can do it, even without garbling. (a) The power fails when the first block of both writes is durable. (b) Both are synced and acknowledged, the power fails,
and their other blocks return to their previous content. `TestDamageToAnAcknowledgedFrameAndItsCopyCanEqualATornWrite` builds both, and finds the same bytes in every file. If a majority is in (a), it must serve.

| Option | Result |
|---|---|
| Report two valid headers before two invalid bodies | That is run (a) |
| Report them if the bodies differ in few bits | A power loss may garble the blocks that are being written, and one that tears both writes alike leaves equal bodies |
| Join the intact parts of the two | Rejected on paper. It is correct in both runs, but helps only if both headers survive and the damage is at different offsets. Most such frames have one block |
| Sync the seal beside a *late* copy | [Built](late-seal-is-only-a-copy.md). That frame is already durable |

**What is left.** Damage to one of the two files is repaired or reported. Damage to both loses nothing if all voters had stored the entry, or if a peer that knows of the write answers first.
