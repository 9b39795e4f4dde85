# Climbing to 50,000 statements a second

**Question.** What keeps one machine from holding 50,000/s through a move?

Cluster and generator shared 32 cores, with 4,000 tables. Each run sent 2,500/s, then 25,000/s for 20 s, then 50,000/s for 8 s and through a move to a cold engine B.
Two builds took turns. The trial (06a5d52d7) had 128 places for admission on each loop, not 48, and [compiled without guesses](../bugs/waits/growing-heaps.md) in all but the engines.
Cells list the runs in order. No answer was wrong, but four runs left statements unserved.

| | Defaults | The trial |
| --- | --- | --- |
| Seconds that the host withheld, over all cores | 636, 296, 104 | 740, 286, 4 |
| 25,000/s: short p99, ms | 4,411, 53, 33 | 157, 27, 9.7 |
| 50,000/s: served before the move | 32,307, 39,099, 45,246 | 38,960, 44,455, 37,977 |
| The generator's p99 lateness then, ms | 458, 274, 243 | 4,731, 2,384, 3,936 |
| Served during the move | 24,095, 29,725, 36,712 | 28,134, 32,876, 37,816 |
| Refusals | 659, 2,315, 0 | 11,981, 14,243, 278 |

The waits follow the host at least as closely as the build. The trial moved the queue into the generator and brought more refusals for locks, so it was dropped.

## The machine is full

These are the cores in the best run with the defaults.

| | Before the move, serving 45,246/s | During it, serving 36,712/s |
| --- | --- | --- |
| Proxies: loops, pools, collectors | 6.6, 1.0, 0.9 | 5.5, 0.9, 0.7 |
| Engines: loops, pools | 5.2, 1.2 | 4.3, 1.5 or more |
| Engine B's compilers | 0.3 | 2.4 |
| The catalog's loops | 1.2 | 1.1 |
| The generator's lanes | 6.4 | 4.5 |
| Idle | 5.2 | 4.7 |
| Loops and lanes that were waiting for a processor | 10.8 | 15.4 |

No lock or single thread stood out. A statement costs the nodes about 380 µs and the generator about 170, so 50,000/s needs 27 cores before the move adds its own.
At 75,000/s it would need 41. [Passing the messages alone](../decisions/prepared-route.md) takes 14 µs, but neither [rounds](../decisions/rounds.md) nor cheaper plans came near that. **The target of 75,000/s is missed.**

Overload was not run by its own method. Once behind, five runs of six served 19 to 28% less during the move than before it.

## What was cut

The profiles are still flat. These are shares before each change, at 3,000/s on five crowded cores. Together they are a few hundredths of a statement, which no run here can tell from noise.

| Change | What it had cost |
| --- | --- |
| Equal search paths are one object, and a session that never changed its role looks none up | 2.7% of a proxy's time |
| Comparing a `"char"` compiles no pattern | 4.5% of a proxy's garbage |
| Engine B's plans share their tables of zone offsets, which now also cover zones that no longer change | A table built for each plan, and 1.3% of its garbage |

## A move's slow start

On many machines, a move's first 20 s moved 48 tables, and on 1,000 nodes its first minute moved none. By the code, that is the warm-up and no fault.
It lasts 15 s, or half a second for each node of B up to 60 s, unless each has by then tried 40,000 statements. The first two waves have 16 and 32 tables, and each is followed by a second's pause, and up to three more while waits are high.
