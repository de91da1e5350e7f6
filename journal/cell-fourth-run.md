# The cell through faults at its full load

## The question

In [the third run](cell-third-run.md#faults), a pause of 3 s left a backlog in the clients for a minute. A cause was found and removed in virtual time.
Was it the cause on real machines? One machine holds a twentieth of that load, so this takes the nine hosts and six load machines again.

## Result

`full-faults-machines.json`, once with [the fix](bugs/refusals-sustain-a-backlog.md) (e1160ad2) and once without (0041b9f9), read by a model. Neither has the client's
[connections to a majority](bugs/clients-redial-failed-hosts.md). **The runs do not answer the question.** Both were overloaded, and the machines differed: with the
fix, the hosts had up to 22% steal in the phase "100%", and without it up to 68%. With the fix, each load machine had 20 to 51% steal in some phase.

| Phase | Offered, thousands | Never committed: before | With the fix | `NotLeader`: before | With the fix | p50, ms: before | With the fix |
|---|--:|--:|--:|--:|--:|--:|--:|
| 100% | 999 | 38 | 4 | 255 | 25 | 118 | 82 |
| Pause | 1,002 | 118 | 27 | 561 | 45 | 293 | 113 |
| Kill | 998 | 138 | 46 | 894 | 49 | 387 | 118 |
| Restart | 999 | 313 | 133 | 1,234 | 124 | 569 | 152 |
| Zone lost | 1,501 | 1,094 | 440 | 3,509 | 4,295 | Over half failed | 4,325 |
| Zone back | 1,502 | 783 | 457 | 3,532 | 2,833 | Over half failed | 1,942 |
| Peak | 2,002 | 856 | 719 | 4,529 | 4,355 | 10,027 | 9,110 |

With the fix, until the zone was lost, nearly all failures were on the two load machines with the two hottest groups.

| Observation | Reading |
|---|---|
| The hottest group's machine had 2,500 to 4,400 refusals a second through the pause, and lost no write until second 35. From second 39 on, it lost about 8,800 a second, which is that group's whole rate | **This is open.** By the machine's counts, about half of the group's calls left the client's queue, and the hosts refused about 97% of those writes. A host that is short of CPU time refuses its largest group first, and the group's reads pass. A call that has queued for `RetryTimeout` gets one attempt, so the fix has nothing to resend |
| The second machine lost writes from second 16 on, with almost no refusal | It had 31 to 36% steal, 5% idle time and 7,000 retransmissions a second, and made 166,000 dials. It lost reads and writes alike, so its window or its CPU time was the limit |
| Five cold groups had gaps of 5 to 10 s from second 100 | Those are the final writes. The load machines were still 1 to 3 s behind with their load. Whether the calls waited for a handshake was not traced |
| Without the fix, a gap of 20 s began with the loss of the zone | All six load machines saw it, so it belongs to the hosts. Those left included one with over 50% steal, and the restarted one, which still reported hundreds of replicas as behind. Not traced further |
| Idle hosts kept 140 to 200 MB more heap | See below |

## The heap

Five hosts with one core each and 1,667 groups, flooded with objects for 15 s on one machine, fail the same check: their heaps grew by 58 to 77 MB. In the profiles of two idle
hosts, **41 and 43 MB are the records of sessions,** 9 and 14 MB are byte buffers, and `CompletionQueue` has under 1 MB. A backlog makes the client enlarge its window in every group,
a table allocates a whole window at once, and closed clients unregister nothing. That is bounded by 3.5 MiB a group. Allocating records at their first use would save most of it,
but an `Effect` points into them until its batch has been applied.

## The client's later changes under overload

6,000 workers with TLS and watches offer 100,000 calls a second for 14 s to five hosts with 40% of a core each. Alternating runs on two sets of cores:

| | Never committed, of 373,000 | Connections |
|---|---|---|
| Before the connections to a majority | 62,000; 85,000; 56,000; 73,000 | 28,200 to 28,800 in three runs |
| With them | 72,000; 103,000; 3,000; 55,000 | 27,500 to 30,200 in three runs |

The noise exceeds any difference.
