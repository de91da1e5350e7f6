# The tail latency of the hottest group

## Problem

After the changes in `fleet-starvation.md`, two runs of `machines-200-rack.json` had a p99 of 483 and 1,417 ms, and one run of
the code before had 268. The suspects were the margin that keeps a starved host from handing over, the client's window and
rationed duplicates, and chance.

The hottest group has an eighth of the load, so p99 of the fleet is about p92 of that one group. In those runs it was set by one
machine, which held the group's client and a replica, and whose generator ran up to 1.1 s late.

## Experiment

Ten machines hold the same neighbourhood of the ring, so 100 machines give ten samples of each variant. Each set ran every
variant, in a rotated order. All 90 runs passed. Cells are the median and the worst of ten, in ms.

`machines-10-hot.json`: 12,500 a second in the hottest group, and one cut of a machine with a replica.

| Variant | p99: calm | After the cut | Whole run | Leader changes |
|---|--:|--:|--:|--:|
| 303e456 (before) | 181; 334 | 215; 623 | 200; 614 | 48; 71 |
| d217ec4 with the change of b5c3589 | 129; 336 | 164; 303 | 158; 313 | 12; 13 |
| ... without the margin | 172; 893 | 144; 416 | 153; 745 | 39; 61 |
| ... without the window and the rationing | 185; 297 | 174; 504 | 188; 1,384 | 12; 15 |

The same with 7,600 a second in that group, as on the 200 machines, and one machine's hosts killed, paused and cut off at
intervals of 7 s:

| Variant | p99: calm | Whole run | Runs above 700 ms |
|---|--:|--:|--:|
| 303e456 (before) | 87; 202 | 128; 213 | 0 |
| 7c287ef | 80; 326 | 129; 1,028 | 3 |
| d217ec4 | 81; 197 | 109; 1,204 | 4 |
| ... without the margin | 86; 229 | 108; 967 | 1 |
| ... without the window and the rationing | 77; 193 | 104; 7,242 | 2 |

Then `machines-200-rack.json` itself, on other machines than before. Both runs passed, and this time the old code had the worse
tail. The new code ran first, and had its worst phase before any fault; that was not explained.

| Commit | p99 of the four phases | Whole run | Leader changes | Duplicate commits | `Unknown` |
|---|--:|--:|--:|--:|--:|
| cf78928 with `GOMAXPROCS=4` | 2,474, 643, 412, 257 | 700 | 299 | 1,654 | 0 |
| 303e456 (before) | 594, 1,556, 1,597, 1,810 | 1,466 | 3,696 | 69,661 | 5,055 |

## Conclusion

- **No variant is slower in the steady state.** One set of machines had about 200 ms in the calm phase with every variant, and
  the others about 80. The machine matters more than the code.
- **The window and the rationing help:** the worst runs of both tables are those without them.
- **The margin has one cost.** Each run above 700 ms has two or three seconds of high latency that start with a fault: a
  failover of the hottest group. A host that had just recovered probably counted as slow before, and so led nothing when its next
  fault came. That protects only against a host that fails every few seconds, and cost three to four times the leader changes.

So nothing was changed. Leaders are still balanced by count.

## Wrong guess

**The handovers moved the hottest leader off the saturated machine.** If that mattered, the variant without the margin would have
the lower p99 in the calm phase. It has not.
