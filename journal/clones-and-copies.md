# Clones, copies and runs without a volume

## Problem

Three ordinary mistakes gave a wrong answer or a lasting outage. Each is now an integration test that fails at 7fc4405.

| Mistake | Result | Cause |
|---|---|---|
| Start volume images as a test cluster, one host missing | The original read the copy's writes | A host fell back from its `Peers` to the stored addresses |
| Start a clone of a running host | It displaced the original | Any handshake could change a peer's address |
| Start two of three voters without their volumes, then with them | The groups stopped for good | The empty run raised the host's generation, so the real disk looked rolled back |

## One process for each id

A host that meets a new address, or a new process, dials the addresses that it knows and compares the process in the reply.

- Comparing addresses alone was the first plan. It misses a clone of a whole machine, which announces its original's address and
  still dials out. So the greeting has a random process id, and a restart costs each peer one more handshake.
- Checking at every first contact too would double the handshakes of a cold start, so a peer that has never met the original
  admits a clone with the same address until the original makes contact.
- Halting a refused process was rejected: a peer that admitted the clone during a pause would halt the original.
- A silent old address delays the peers' first frames by ET/2, which would have used up a rolled-back host's wait for witnesses.
  A host with a new address waits that much longer.

## A copy does not find the original

The check above does not protect an original that is down, so the copy must not dial it at all.

| Option | Verdict |
|---|---|
| Never use stored addresses | Hosts that joined with one seed could not restart without the catalog |
| Compare `Peers` with the previous `Peers` | The same short DNS names in another namespace match, and the copy then dials the stored full names |
| Trust a catalog address that differs from the stored one | An image older than a move of the original then trusts the original's new address |
| `adopt` confirms the stored addresses | A drill on file copies must run `adopt` |
| **Ignore them until a host that has not moved is met** | Chosen |

Two rules were missing from the first description, and the model fails without either. An empty host that joins the copy has nothing to compare, would take
the original's addresses from the copied catalog, and would also confirm the copy; it now inherits the mark and confirms nothing.
Reading the callers of `Metadata` showed a third path: the copy's `remote` server sent clients to the original's port for a host that
had not started. A fourth was the address that the catalog's leader attaches to a move.

A review on real processes left one original address in the copy's `Peers`. The copy was refused while the originals ran, and was
admitted when one restarted. A refusal is evidence, so a directory at a new address now stores it, and connects only to other copies
until it is emptied or adopted. A host that has kept its address never does, since the original can be refused too.

The price: a cluster that moves as a whole stays marked. Its hosts still find each other through their peers, but publish no
`Metadata` of a host whose address they have not heard.

## A watermark for each directory

A directory's id is the low half of its first boot id. A stored random id was the first plan, but an image taken just before an
upgrade would draw a new one, and its rollback would go unnoticed. Older releases ignore the additional bytes of the frame trailer
and of the peer's record, so the change needs no finalization. It adds 8 bytes to a frame.

The plan was to keep a watermark while a membership lists one of the directory's replica ids. But a peer knows only its own groups.
One whose groups have all replaced the directory would drop the watermark, and then either miss a rollback, or outdate a disk that
another group still needs. A peer instead keeps nine, and drops the directory that has written least: twelve empty runs in a row
leave the real disk's in place.

A restored directory is the exception to the random first boot. Its replica ids are derived from the backup, so a repeated restore
brought them back under a new directory id, of which no peer had a watermark, and a drill lost committed entries. Its first boot is
now derived from the cluster id and the host id, so the repetition looks like the rollback that it is.

The simulator used to excuse new replica ids after a missing volume. It no longer does.
