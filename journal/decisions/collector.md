# The collector, and a cold engine B

These are the decisions of the first release. [The tail](../runs/tail.md) has since replaced the collector and the pace of a move.

**Problem.** A statement passes through four or five Java processes. If their pauses add up to a hundredth of the time, a
pause is the p99. ZGC was the first choice for that reason, and it took a fifth of each node's processor time.

**How we knew.** The profiles were full of cache and TLB misses. ZGC keeps its heap in shared memory, which gets no huge pages
under Linux's defaults, and in a virtual machine a TLB miss walks two page tables.

## Options

The main job on a quiet 32-core machine, one run each. Waits are in ms.

| At 539eb52, polling | Short p99 before / during the move | At 10,000/s |
| --- | --- | --- |
| ZGC | 9.5 / 14.8 | 32 |
| Generational Shenandoah, huge pages | 7.0 / 11.2 | 15 |
| G1 aiming at 5 ms, huge pages | 8.2 / 9.9 | 12.8 |

| At a3263ea | Short p99 before / during | Read / write p99 during | Worst |
| --- | --- | --- | --- |
| G1, a fixed young generation of 1 GB | 5.1 / 6.1 | 5.2 / 8.7 | 168 |
| Generational Shenandoah, heap touched at start | 4.8 / 5.4 | 4.3 / 7.8 | 25 |

G1 did not keep to 5 ms: it paused for 10 to 15 ms, up to twice a second (12 shared cores). So pauses were
made rare in place of short. A proxy now pauses for about 20 ms in every 8 s.

Shenandoah is the smoother, and was not chosen. It goes through its whole heap, so each engine held 11 GB against G1's 3 or 4.
Unless that is touched at the start, first touches were 17% of engine B's time. It was not measured at 25,000/s, and some
JDK builds lack it. Where memory is plentiful, this selects it:

    TURNTABLE_JAVA_OPTIONS='-XX:-UseG1GC -XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational -XX:InitialRAMPercentage=50 -XX:+AlwaysPreTouch'

The commit before 6b489f2 has ZGC. Where three or more nodes share a core, they use the serial collector and the quick
compiler: on two cores, thirteen optimising compilers left waits of 15 s at 156 statements/s.

## Why a move was slower than the time before it

In every early run the p99 was flat for half of the move and then rose by 1.5 to 3 times. The guess was the flips. It was
engine B: it met most of its traffic with code not yet compiled and pages not yet cached, and filling its cache made its
collections take 100 to 280 ms. Three things now happen while B has no clients:

- An engine with a core to spare runs its writer on a private table at start-up. With a table flipping three times a second
  under 3,300 statements/s, the write p99 fell from 205 ms to 8 (one run each, 12 shared cores; the second had twice
  the rounds that were kept, and was allowed to poll).
- Before the first wave, proxies repeat live statements on B for about 30 s.
- Meanwhile B loads as many of the tables as its caches hold.

That puts work beside the traffic, and it shows once the time before the move is fully warm, as in the demo. So the loading now
rests half of the time, and waves come a second apart. One demo each, on 32 cores that a fault check also used:

| | Short p99 before / during | Near flips | The move |
| --- | --- | --- | --- |
| At full speed (0fac8c4) | 3.2 / 9.4 ms | 17.5 ms | 34 s |
| Paced | 2.8 / 7.6 ms | 7.6 ms | 86 s |

Both miss the ratio of 1.5. The p99 of each second is highest while B loads and compiles, and stays near 5 ms through the waves.
It was not profiled further.

## Shenandoah again, at 25,000 statements/s

It has references of 32 bits, so we expected fewer cache misses than with ZGC. b8484c42 has it. Three runs each, in turn, on 32 cores after a minute of warm-up:

| | Nodes' cores | Of those, compilers | Short p99, ms | Served of 50,000/s |
| --- | --- | --- | --- | --- |
| ZGC | 12.8, 11.3, 10.1 | 0.1 to 0.3 | 40, 11, 9.5 | 43,108, 43,462, 51,392 |
| Generational Shenandoah | 16.0, 16.0, 14.2 | 1.9 to 2.6 | 26, 28, 12 | 32,544, 40,027, 42,748 |

Its compilers were still at work, and its loops took a tenth to a fifth more time. ZGC stays. The host withheld much time in ZGC's first run.

## ZGC's cycles on a nearly full machine

Stalls at high rates had been looked for among pauses and allocation stalls, and not found. `testing/benchmarks/garbage.py` lays whole cycles over a run's seconds instead.
Ten nodes and the generator shared four cores of a crowded machine, with 1,000 tables and 512 connections. One run each. Cells are the median of the seconds' short p99, in ms.

| Seconds in which | ZGC at 2,500/s | ZGC at 5,200/s, nearly full |
| --- | --- | --- |
| The proxy collects | 18 | 180 |
| Engine A collects | 26 | 212 |
| Neither does, nor a catalog member | 11 | 44 |

At 5,200/s the proxy's young cycles came every 6 s and took 0.3 s. From a calm 12 to 30 ms, three in a row took the p99 to about 120, and the queue of the fourth lasted for 20 s.
So cycles do start stalls once the machine is nearly full. Some were *proactive* major cycles of 0.5 to 0.9 s, one of them with the heap a quarter full.

G1 did not prove to be the cure. Its pauses were at most 50 ms in the proxy and 30 in the engine, but that run served only 4,470 of 5,200/s and fell 10 s behind, at the same processor time for each statement offered.
It came seven minutes later, on restarted nodes, and other work may have taken its cores. Four cores also allow ZGC only one thread, where 32 allow each node eight. The choice needs 32 quiet cores.
