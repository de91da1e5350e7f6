# One group for each id

## Problem

Empty initial voters guessed whether their group was new, from a query of other hosts, timeouts and stored loss flags
([formation.md](formation.md)). Each guess failed on an ordinary operation. Five hosts added to forty, with a longer peer
list, formed second copies of existing groups with no fault at all. So did one emptied disk of a group that had begun with one
voter, and five hosts started before their volumes were mounted. No timeout can tell a first start from a lost disk.

## Decision

The first start is explicit, and an internal group, the catalog, decides everything after it. The formation votes, the query,
the tombstone veto and the four loss flags are deleted.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the catalog's client runs | A pure agent beside the loop, which the simulator also drives | In the loop: encoding 30,000 records would stall it. As blocking calls in the root package: the simulator could not run it |
| Consent to an initialization | The lowest initial voter collects all five replica ids, and stores entry 1 once | A majority forks or deadlocks. A unanimous Raft vote among any candidates was the plan, but its model forked after one wipe, and it would have kept the formation code in `raft` |
| The incarnation of upgraded and restored directories | One constant, taken at the first start | Drawing one when their catalog forms. Hosts with different peer lists could draw two, and would then refuse each other, which stops existing groups |
| Who founds the catalog of such a cluster | Any one host, as its sole voter. Catalogs are ordered by lineage, and the greater supersedes the lesser | A vote among the five lowest hosts. One dead host blocks it, and it cannot be declared lost before a catalog exists |
| A catalog without a majority in `recover` | Promoted like any group, which raises its lineage and starts a fill | Discarding it. That forgets the groups that were wholly on lost hosts, which would then start again empty |
| How hosts hear of changes | A stamp in heartbeat frames, and one unreliable notice | Polling costs 3,000 hosts a request each interval |
| An empty host's source of the incarnation | A heartbeat of any group's leader, or an answer of the catalog | The catalog alone. Adding an empty host to a group would then need the catalog |
| Encoding of records and messages | JSON | Nothing else was tried. The catalog is on no hot path, and fields can be added |
| Hosts that `recover` gives up | They lose all their votes at first contact, as before, and the fill does not wait for them | Refusing them, as `DeclareHostLost` does. A refused majority never learns of the recovery and keeps serving |

## What the models found

The first design forked in eight ways ([spec/README.md](../spec/README.md)). Those that changed the code:

- A fill that waits only for hosts named in stored memberships misses a peer that shares no group with the others. A report
  now names the whole address book. The price: a spare in `Peers` that never runs blocks new groups until it is declared lost.
- A group can move from a host that is then declared lost to one that has already reported. Every loss now starts a new
  round of reports.
- A retried destruction could destroy the next group with that id. It now names the lineage.
- A host forgot the hosts of a superseded catalog. It keeps one cumulative set.

## Wrong guesses

- **Catalogs need a clock to be ordered.** The recovery counter in the upper bits of a lineage already orders them.
- **The rule that a founder needs a majority is what makes the fill safe.** The model passes without it. It only saves a second fill.
- **Refusing a reused state machine is enough** after `Stop` and `StartGroup`. A new wrapper around the same state defeats the
  comparison, and a program that resets its state in place would be refused. `Stop` now stores a snapshot if there is none,
  so the next run begins with `Restore`. The comparison remains for when that is impossible.
