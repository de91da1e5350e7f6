# Splitting the catalog's package

## Problem

`internal/catalog` held the replicated state machine, every host's agent, and the decisions about copies and addresses. Any of them could
read the others' fields. The agent took the state's mutex itself, and rules that `Apply` runs, which must never differ between replicas, stood
in nine files beside the agent's code.

## Steps

A program moved the declarations, exported the names that cross a boundary, and qualified their uses. No stored name has changed.

| Step | Lines added | Removed |
|---|--:|--:|
| `catalogstate`: records, commands, queries, `State`, and three tests for planted defects that only the agent's tests had caught | 1,897 | 1,683 |
| `identity`: `Registry`, its stored content, and the offline commands' edits of it | 846 | 750 |

Most of both are changed qualifiers. The growth is imports and comments on exported names. The dependencies now point one way: the agent
uses `identity`, and both use `catalogstate`.

**Not split: the client and recovery.** Their stored parts are in `identity` and `catalogstate`. The rest are methods of `Agent` that share
its surveys, calls and replicas, so a package of their own would need an interface as wide as the agent.

## The detection of moves and copies stays

A directory at a new address now needs `adopt`, so the plan was to delete the code that infers a move, about 580 lines. Each part was
disabled in turn, and the tests of moves and copies were run.

| Without | Result |
|---|---|
| The mark of a clone | An original that dials a drill joins it, and so does a host that a move has left behind |
| The comparison of branches | A host that a second move has left behind serves a read |
| The ids of moves | An adopted image from before a move replaces the moved directory, with its replica ids |
| The probe of a previous address | A copy that announces its original's address joins. Renamed seeds and a later host never connect |
| The probes of stored addresses | Hosts whose seeds have changed and are down never connect |

`adopt` decides only about a host whose own address has changed, and takes the operator's word. These parts cover an unchanged address, a
wrong adoption, and the hosts that were not adopted. None has an equal replacement, so none was deleted.
