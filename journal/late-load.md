# A late load generator looked like lost writes

## Problem

A run of `scenarios/workers/machines-30.json` (200,000 workers, 20 hosts, ten client machines) reported 60 violations of P2,
such as "host 1 ended at index 1376, but index 1377 was acknowledged", and 128 of P4. The guess was that a late generator had
still been sending when the hosts ended. A lost write had to be ruled out. Two earlier runs have no output from their clients,
so they show nothing about acknowledgements; no two replicas contradict each other in them.

## Evidence

The check compares a replica's last **applied** index with the highest acknowledged one. That is right only if the requests end
before the replicas catch up. The hosts' machines began the catch-up at 64 s and killed their hosts at 72 s, each by its own clock.
A client machine waited up to two minutes longer for its load.

| Groups | Client machine | Replicas that applied the last acknowledged index |
|---|---|---|
| 1,080 | The nine that had finished by 72 s | All five |
| 79 | Machine 21, 34.5 s late, which sent until about 85 s | All five |
| 31 | Machine 21 | Four |
| 10 | Machine 21 | Three (3 groups), two (5) or one (2) |

- No replica lacked more than 8 entries. In every group at least one replica had applied the last acknowledged index.
- No two replicas' digests contradict each other (11,992 pairs; 8 had no digest in common). Every host passed its catch-up.
- In every group, the applied writes less the acknowledged ones lie between zero and the attempts of unknown outcome. Only in 114
  groups do the digests identify each write: a machine without replicas cannot identify an applied write that was never acknowledged.
- The disks were deleted, so for seven groups the run itself cannot show that a majority had **stored** the last entries.

A reproduction on loopback kept the disks: five host machines and a client machine, 20 groups, 30,000 writes a second. The client was
stopped with SIGSTOP from 1 s until 0.35 s before the end. It gave the same P2 and P4 messages, with replicas up to 368 entries
short. `termraft inspect` then found the last acknowledged index **in the log of all five hosts, in all 20 groups** (one run).
A follower stores an entry before it learns that the entry is committed, and it was killed in between.

Of the P4 violations, 108 are commit gaps, which count from a request's intended time. 100 are machine 21's; the others are on the two
next latest machines (27 s). That the generator alone caused those eight is likely, but not proved. The other 20 are the hosts'
descriptors, sampled while late workers were still connected.

**Conclusion:** nothing shows a lost write. The tool compared replicas that it had killed under load.

## Options

| Option | Result |
|---|---|
| Excuse a replica that lacks only late acknowledgements | Rejected: it weakens P2, and needs clocks that agree |
| Let the hosts wait for the clients | Rejected: machines have no channel to each other |
| Let a late client stop itself | Rejected: these clients released no request for several seconds at a time |
| The machine kills a client that has not finished when the catch-up begins, and fails the run as `load` | Chosen. The reproduction then names the client first, and P2 passes unchanged |

A machine whose clients finished in time, but were more than 5 s late and have a commit gap over P4's bound, reports `load` too. The gaps
remain violations. An embedded generator is cancelled instead, because its host must stay.

## Also found

All 20 hosts logged `refusing clients` in the first 7 s, at 17,500 of 20,000 descriptors. A host has 10,000 workers, and a worker has
up to two connections. The redials may be part of the generator's time in `connect`; that was not measured.
