# Waits before and after the fix for lost turns

These runs had 13 nodes and their clients on five or six cores of a machine that others kept full. The promise check ran at its full pace, for which it asks for more than eight.
The work done in a run's first seconds differed almost threefold, so the rows do not show what [the fix](../bugs/waits/turn-lost-to-a-flip.md) gained.

| Code | Cores | Run | Broken |
| --- | --- | --- | --- |
| Before | 6 | 91104, `replace` | 10 refusals and 5 gaps in serials |
| Before | 6 | 91106, no faults, 40 s, traced | None |
| Before | 5 | The same, 35 s | 4 refusals |
| Before, and threads that wake interrupt the compilers | 5 | The same | 3 refusals |
| The same, and the optimising compiler at the lowest priority | 5 | The same | 11 refusals |
| Only the first, second and fourth causes fixed | 5 | 91104, `replace` | 77 refusals and 4 gaps |
| Fixed | 6 | 91104, `replace` | **24 refusals** and 1 gap |
| Fixed | 6 | `faults --faults replace:all --count 1` | **1 refusal** at the deadline, not traced. One transfer stalled for 11 s, though no statement passed 10. |

Of the last 24, all but one came in the first 45 s, while the cluster was cold and the first successors rehearsed. Twenty-two were payments, at a time when eighteen clients got about four a second through one row.
Two were a hundred reads sent together. They were not traced one by one. So `restart` on a full machine still fails statements, and `cold-cluster` stays open.

In the simulation, eighteen such clients with round trips of 50 and 70 ms had 28 refusals in ten runs without the third fix, and 10 with it. Two further runs, with a sixth seed, had 55 and 56; why was not traced.
Counting every waiter of a table as a crowd served a quarter more, but broke the order of long and short writes, and was given up.

Not run after the fix: the promise check with no faults, the usual faults, `stop,restart` or `zones`, and the case of the cold engine node. The slow login of seed 91101 was not traced.
