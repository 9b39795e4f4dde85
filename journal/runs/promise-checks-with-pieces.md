# Promise checks with commits in one piece

The independent recorder ran after commits in one piece, readers' locks in the proxy, turns of the log and rehearsals were added.
It does not judge P99 to P107, and never runs `turntable restart`. The machine had other load throughout.

| Commit | Seed | Kind | Operations | Faults | Verdict |
| --- | --- | --- | --- | --- | --- |
| d4cb04ab | 820801 | Half pace | 122,460 | 46 | Held |
| 34d21874 | 820802 | Storm | 59,437 | 107 | Held |
| aba08e49 | 820804 | Flips only | 23,691 | 0 | Held |
| aba08e49 | 820805 | Storm | 128,667 | 31 | Held |
| 52522658 | 820811 | | 145,403 | 40 | **P55 broken once** |
| 52522658 | 820813 | Five members, two relays | 188,312 | 33 | Held |
| 52522658 | 820812, 820814 | Flips only | 146,282 | 0 | Held |
| 52522658 | 820821 to 820823 | Flips only, to repeat the break | 66,888 | 0 | Held |

**The break.** A transfer that was sent as one string got `40P01` on its first `UPDATE`. No fault was active, and its table had flipped four times in 0.4 s.
It did not repeat in 12,185 further flips. The detector had [joined waits of different times](../bugs/transactions/deadlock-of-stale-waits.md).

## With triggers, SERIALIZABLE and detours through engine nodes

The recorder has no load for the first two. The last three runs had eight cores each, side by side.

| Commit | Seed | Kind | Operations | Faults | Verdict |
| --- | --- | --- | --- | --- | --- |
| 7fe4845e and the detours | 830811 | Half pace | | 33 | Held |
| 0af73fa1 | 830812 | Half pace, 100 s | | 9 | Held |
| 91ea5a99 | 830821 | | 138,302 | 33 | Held |
| 91ea5a99 | 830822 | Flips only | 59,143 | 0 | Held |
| 91ea5a99 | 830823 | Five members, two relays | 106,966 | 34 | Held. One large statement took 12.4 s. |

The simulation's seeds 930000 to 931999 passed on 106a2382.
