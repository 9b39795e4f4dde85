# Loops that stay awake, against the release

c0b366e6 and 99374bd0 ran in turn on 32 cores, with 4,000 tables, 30 s of warm-up and polling off. Both had the generator with [lanes](../decisions/load-generator.md#lanes).
Cells list the runs in order, and waits are in ms. No run had a wrong answer or an unserved statement.

| | c0b366e6 | 99374bd0 |
| --- | --- | --- |
| Seconds that the host withheld, over all cores | 36, 10, 4 | 24, 49, 6 (longer runs) |
| 2,500/s: short p99 before the move | 5.9, 4.9, 5.5 | 5.5, 5.3, 4.4 |
| During the move | 7.0, 6.3, 7.0 | 6.6, 7.0, 5.7 |
| Its p99.9 | 11.1, 10.5, 11.9 | 10.7, 11.0, 9.1 |
| Near flips: p99; worst | 9.5, 8.4, 10.5; 41, 51, 44 | 9.8, 10.1, 8.5; 26, 31, 20 |
| Nodes' cores | 5.4, 4.8, 5.3 | 5.4, 5.4, 4.6 |
| 25,000/s: nodes' cores | 17.8, 16.7, 17.2 | 14.8, 15.6, 13.3 |
| A read's median | 2.4, 1.5, 1.4 | 3.6, 3.8, 3.9 |
| Short p99, nothing moving | 17, 7.8, 7.3 | **262**, 12.5, **243** |
| The generator's p99 lateness then | 5.7, 2.6, 2.4 | 231, 3.1, 165 |
| Short p99 while moving back | 601, 355, 311 | 1,285, 284, 146 |
| 50,000/s: served before the move | Not run | 46,938, 45,972, 50,049 |
| Short p99 before; during the move | | 3,209, 5,984, 53; 7,262, 9,576, 1,325 |
| Refusals; a write's longest wait in seconds, with retries | | 249, 0, 151; 36, 14, 17 |

**The aim of half the processor time is missed.** The ratio is 0.86, where [loops that slept](../decisions/rounds.md) had 0.77. Many other changes lie between those two commits, so the loops' own part is not known.

**Two runs at 25,000/s had a stall of about 0.3 s, whose cause is not known.** The generator was late by most of it. But a node's stall would make it late too, as thousands of answers then come at once,
and the same generator showed none against c0b366e6. The catalog's members and the controller held twice as much memory at the end as c0b366e6's, after one step more.
The next thing to do is to compare the times in `--slowest` with those of the catalog's snapshots and of each process's heap growth.

At 50,000/s the machine is nearly full, and a queue still forms on some lock.

## Looking for the stall

a2df861d and 36083c66 then ran in turn at 25,000/s from a cold start, through a whole move, with the collectors' logs on.

| | a2df861d | 36083c66 |
| --- | --- | --- |
| Seconds that the host withheld | 129, 4, 14 | 6, 2, 65 |
| A read's median before the move | 8.0, 7.6, 6.8 | 1.6, 1.6, 2.7 |
| Short p99 before | 21, 16, 14 | 8.2, 8.0, 18 |
| During | 57, 176, 23 | 19, 20, **618** |
| The worst wait during | 468, 509, 111 | 75, 97, **2,331** |
| The generator's p99 lateness then | 10, 57, 4 | 6, 7, 593 |
| Nodes' cores | 16.0, 15.0, 13.2 | 18.0, 19.0, 18.3 |

The stall before the move did not recur, but the third run had a longer one during it. No process logged an allocation stall, and no safepoint of that run passed 11 ms. So the cause is still unknown.
The shorter waits cost about a fifth more processor time.

A stall was later traced to [growing heaps](../bugs/waits/growing-heaps.md).
