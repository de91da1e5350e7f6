# Rebuild, recovery and init: silence is no evidence

## Problem

Each of these went ahead after a timeout, and each has a test that fails at 7fc4405.

| Step | It waited for | Result |
|---|---|---|
| `catalog rebuild` | 5 ET | With three of five volumes missing, it created their groups again, empty. On a host that was cut off, it replaced a healthy catalog |
| A recovered replica | 3 ET | A former member led beside the running group |
| `InitCluster` | Its `Peers` | The emptied first host of a grown cluster began a second one |

## The census

A rebuild and a recovered replica now ask every known host, until each has answered from its data or was named as lost. Answers
name further hosts and their addresses, so any host reaches all of a large cluster. It is the only exchange in which one host
contacts all others, so a recovery skips it while the catalog that it knew before still answers.

Wrong guesses, and what showed them:

- *A voter that answers is a vote.* Four of 1,500 simulator seeds could never rebuild: a rolled-back replica was a voter in its own
  old log, under an id that the others had replaced. Votes are now compared by replica id, in the view of every voter.
- *A host that never reached a catalog cannot rebuild one.* Three seeds lost the catalog within a round trip of its first commit,
  so that no host had. Such a host may now call, if it is named as lost.
- *The fill of a recovered catalog is evidence.* Hosts without their volumes join that catalog and complete its fill. The census
  counts them as silent.
- *A recovery can be reported at once.* The recovered catalog then recorded it, and halted the real group when its volumes
  returned. The report now waits for the census.
- *A recovered catalog does no harm.* A drill with real processes recovered a former member, whose outdated catalog then replaced the
  running one and moved replicas back to that host. It is now announced only after the census, and deleted if that finds a better one.
- *A host that is named as lost is off.* A review ran `recover` beside two healthy hosts. Its fence took their votes at the first
  frame, and every write since was lost. The fence, the report and the first term now wait 2 ET for an objection. One is stored,
  because a later partition would otherwise look like the loss.

## Starting from the newest copy

| Option | Verdict |
|---|---|
| Every host reports its copy during the fill | A host deletes its copy when it hears of the new catalog, so a crash loses it |
| Promote the old log while it runs, as `recover` does offline | Every stored membership needs the new lineage, which the loop cannot rewrite |
| Store the copy as the first snapshot | It needs file I/O beside the agent, which the simulator cannot run |
| **The host with the newest copy saves it in its registry, and imports it in commands before it tells anyone** | Chosen |

A founder that resumed by itself after a crash could replace a catalog whose hosts had returned meanwhile. So it works only while the
caller keeps asking, and otherwise deletes the unfinished log and keeps the saved copy. A script cuts its power after each of its
first nine writes. Before an upgrade is finalized, older hosts could not apply the import. The catalog at first started empty then,
and a drill with real processes found that hosts without their volumes created a group again. The founder now reports each group of
its copy as a tombstone, which both releases apply alike. Finalizing the upgrade in the rebuild would have ended the rollback.

## The waits that remain

A host that knows nobody can only wait to be contacted. The catalog's leader contacts former members every ET/2, so an
initialization and a recovered replica wait 2 ET from the start of the process. That delays every new cluster by as much. A sole
voter's wait for a witness of a rollback rose from ET/2 to ET, since a heartbeat interval and a redial's backoff can exceed ET/2.

No further answer can replace these waits. An emptied host that knows only empty hosts, and is cut off, sees exactly what a new cluster
sees. A survivor whose known hosts were all named as lost, and are silent, sees exactly what a true loss looks like. In each case the
operator has already decided, with `init` or `--lost`, and the previous release documents that the command then proceeds. The 2 ET only
catch a mistaken command whose victims are reachable. The second cluster of an `init` has another incarnation, so it cannot write to the first.

## The majority in a census

The votes were first compared in the view of every voter. A host that was cut off while the catalog moved then vetoed the majority with its
old view, and a rebuild replaced a live catalog (one simulator seed). The latest membership among the answers now decides. Taking it from voters
alone refused a needed rebuild in another seed, where only a learner had it.

## A founder that is lost

Simulator seed 7612785, one of 173,000 at commit 7f21e66, created a group a second time. Both voters of the catalog had been emptied, and one of
them ran the rebuild and named both as lost. No copy survived, so the caller became the founder. A new catalog awaits only its founder until
that has reported, and the founder's declaration of its own loss ended the fill. The founder is now a host that has answered with its data.

Seed 7008265 had the same cause. Three other seeds of that run failed:

| Seed | Cause |
|---|---|
| 7409459 | [After a restore, a sole voter started without its volume](bugs/fill-takes-empty-directory.md) |
| 7019046 | [A joint membership needed a host that could not vote](bugs/rebuild-refused-in-joint-membership.md) |
| 7103177 | A backlog that included 24 ms without a leader exceeded ET/4, so a call was refused during a graceful handover |
