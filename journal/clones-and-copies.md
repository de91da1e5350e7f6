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

## An image beside the original's other hosts

A copy whose `Peers` names the original, while its twin is down, was admitted as a host that has moved. The peers see the same bytes in
both cases, and the previous release documents the move of one host without any command. So the copy must be admitted, and a proposal
on it is a proposal to that cluster, as on an empty host with those `Peers`. Three consequences were wrong, and each has a test:

| Steps | Result |
|---|---|
| The image is older than an entry that its twin and another host have committed, and both are down | It elected a leader with the third host, and the entry was lost |
| Images of a majority run, and then the originals | The copies' watermarks outdated the originals, and the groups stopped |
| A drill has committed on its own, and is then given an original's address | Its log replaced the original's |

All three come from two directories that vote with one replica id.

| Option | Verdict |
|---|---|
| Refuse every directory at a new address until `adopt` | Breaks the documented move of one host |
| Keep the ids if every member answers the rollback check | Two outdated images vouch for each other, and the twin can still return |
| New replica ids at every new address | A drill, or a cluster that moves as a whole, would need `adopt` on every host |
| **New ids, which `adopt` can take back, before the directory meets a host that has not moved** | Chosen. It is the rule for a file copy |

A copy that has had a leader before that is refused instead. With the replica ids, any copy now takes a new directory id, and `adopt`
brings the old one back, so that the peers still check the adopted ids against the original's watermark.

The price: a group whose unmoved voters are no majority waits until they are, or for `adopt`. That includes a sole voter, and a move
while another voter is down. Hosts that swap addresses keep their ids, since no twin can run at an address that `Peers` gives to another host.
An image from between a move and its adoption [needs one more watermark](bugs/image-from-before-an-adoption.md).

Wrong guess: *a majority with new ids can always be adopted.* The tests passed, but 7 of 8 drills with real processes stopped for good. The
remaining host still led for one ET, and appended the promotion of both. That joint membership needed their old and their new ids. A leader
now promotes only after a quorum has answered since it last saw a new id: 0 of 8. A guard on hosts that are known to be down had not been enough.

A volume that moved while its old machine restarted empty was taken for that machine's clone. A directory now draws a token while it is
empty, and only a rival with the same token marks it.

## A repeated restore

Hosts 2 and 3 cannot tell whether silent host 1 is late, or has committed with an earlier restore of host 2. So a restored directory takes
part in no group until every voter has answered once. An empty host's answer counted at first, as the way out if a voter is gone, which
[lost writes](bugs/empty-host-witnesses-restore.md). Random ids would avoid the wait, but each host restores alone, so no other would know them.

## A majority that is remounted after its replacement

Hosts 2 and 3 have run on other directories, which were promoted, and return on their volumes at once. Those directories are a majority, and
may have committed while host 1 was cut off; P4 requires that they can. No running host would know. So the group waits, its status says
to start the hosts on the directories that they used last, and `recover` gives those up. A test follows both ways.

A peer with protocol version 4 stores one watermark for a host. It can witness either the empty run or the volume, whatever the host
sends, and withholding the former would hide a rollback. Only upgrading that peer ends the false reset.

## Addresses that change in ordinary life

A review ran address changes on real processes under load. No acknowledged write was lost, but these stopped a healthy cluster.

| Steps | Result | Change |
|---|---|---|
| Another spelling of every address, in a quick rolling restart, on two hosts at once, or with a sole voter | A majority took new ids | A previous address that resolves to the host's own listener is no move |
| A cluster moves as a whole, and one host moves back | The others took it for their original, and all took new ids | Branches |
| A cluster moves as a whole; a drill on it runs, and one drill host gets its `Peers` | Both were marked as copies, so it was admitted. Its watermarks cost the other hosts their ids, beyond adoption | Branches |

A *branch* counts how often a copy has had a leader after leaving all the addresses that it knew. Hosts of different depths refuse each other.
It replaces the comparison of a peer's address with the one from before the move, which lasted one run and took a host that had returned for one that had stayed.

| Option for a spelling | Verdict |
|---|---|
| A name that extends the previous one | `alpha` and `alpha.drill` may be different machines |
| Both names resolve to one IP address | So do all names behind one proxy, and an image may keep its `/etc/hosts` |
| Dial the previous address, and compare the process | Needs the transport before the loop knows its replica ids |
| **The previous name resolves to an address of the listener** | Chosen. A stale DNS record only makes it a move |

Wrong guess: *a previous name that resolves to the listener is no new address at all.* A drill with its original's host name, from
`docker --hostname` or `/etc/hosts`, then was no copy: it dialed the originals' stored addresses with their replica ids. The resolution now
decides only whether the ids are kept. A directory whose `Peers` are all new is a copy until it meets a host that is none, as after any move.

## One table of all cases

These rules had grown one case at a time, and two of them broke documented moves. `TestOutcomeOfEachMoveAndCopy` in `internal/catalog` now lists every
move and copy, with what the hosts can observe and the outcome. It was written first, and 13 of its 29 rows failed. A new rule needs its rows there.

| Evidence | Separates | Bugs |
|---|---|---|
| A peer reaches the process at its previous address | A rename, or new routes, from a copy | [A renamed image](bugs/renamed-image-keeps-its-votes.md), [a split by a rename](bugs/rename-splits-a-cluster.md), [a copy with its original's address](bugs/copy-announces-its-originals-address.md) |
| Another host answers at the previous address | A swap from an image | [A swap](bugs/swap-with-short-peers.md) |
| The id and the address of a move | A late host from an earlier image | [An image from before a move](bugs/image-from-before-a-move.md) |
| None | | [A copy with an original in `Peers`](bugs/copy-with-an-original-in-peers.md), [a moved majority](bugs/moved-majority-waits-for-adopt.md) |

## A command instead of the inference

The last row has no evidence, and a drill's clients wrote to the original. "A move needs no command" was a choice, and it is reversed: a directory
at a new address connects to no host and serves nothing until `adopt` says what it is. It stores nothing about that run, so it can also return to its
previous address.

| Option | Verdict |
|---|---|
| `Open` fails | Simplest, but no status names the command, and peers report only a refused connection |
| **The host runs, and refuses every handshake with the reason** | Chosen |
| A drill draws a new incarnation | The incarnation is also the first catalog's lineage, and each copy is changed alone |
| A drill stores a name that the handshake compares | An empty host would have to inherit it, and earlier clients would ignore it |
| **A drill gets a new cluster id** | Chosen. Peers, certificates and clients of every release compare it. The directory keeps its former ids, which its databases' labels name |

`RejoinAtNewAddress` restores the move without a command. It is off by default, because a copy that has it writes to the original.

A host's own detection of renames and swaps, and the replacement of replica ids at the first handshake with an unmoved host are deleted: each
decided a case that now waits for the operator. Three rules stay, because the command does not replace them. A copy that announces its original's address
has no new address. Earlier releases told operators to run `adopt` for a drill, so adopted copies still ignore their stored addresses. And existing drills
are kept apart only by their stored branch.

The price is one command for each renamed or moved host. A `ListenAddr` that is unchanged counts as the same address, whatever it resolves to.
