# High rates on one machine

**Problem.** At full size on 32 cores, fb16087 fell behind at 25,000 statements/s and never caught up. 38,381 statements went unserved,
transactions lost their locks though nothing had failed, and one table's writes seemed stuck. Seven cores were idle.

**How we knew.** The same seed ran on 12 busy cores, and on virtual machines of 8 cores with half of the nodes, 40,000 tables and 3,000
connections. A watchdog printed what each network thread was doing whenever one stood still for 0.3 s. Figures are single runs, and
those of the small machines vary by a tenth from run to run.

## What it was

| Cause | Evidence | Change |
| --- | --- | --- |
| The first touch of memory costs such a machine 4 s a gigabyte. Each engine's heap grew by 7 GB, each proxy's by 4, all on the threads that allocate. | Stalls of seconds with cores idle and the time in the kernel; nodes "silent" for 1.3 s. An engine frees the locks of a proxy that is silent for 1 s. | Pages are made ahead, by a thread of their own (37578ca) |
| ZGC's heap had no huge pages | It served 7,500/s on a small machine where G1 served 10,300 | The same commit asks for them. G1 is now ahead by about a sixth. |
| The generator started a platform thread for each waiting client | It stood still for 10 s, inside transactions, with its time in the kernel | [Virtual threads](load-generator.md#high-rates) (6cd37ac) |
| A busy node was taken to limp, and its peer got twice the work | Three such verdicts in one minute | [Queues at both ends count](limping-nodes.md#load) (fcccc9c) |
| A statement that had waited ran on another session's thread, and one that took 20 ms set a timer | Timers took 0.8 cores, and the proxies' pools 2 | [Places for each thread](admission.md#places-for-each-thread) (ec93898), and 50 ms without a timer |

We first blamed the collector's own work, and expected Shenandoah to cure it. It served about as much as ZGC did on the same machine.

**No lock was stuck.** The table was the third most popular, and had the lowest number of the three. So transfers locked it first, and kept
that lock for up to 9 s while they stood among 350 others for the hottest row. `turntable.lock_waits` showed that row's holder changing.
The queue forms only when a transfer takes over 60 ms, which the stalls above brought about.

## Making pages

| Design | Verdict |
| --- | --- |
| Touch every heap at the start | Half of the machine for an idle cluster |
| Allocate large arrays and drop them | Not built: it cannot choose which pages it gets |
| Ask for huge pages over the heap that is in use | Each page is touched twice, and its users wait for the copy |
| **Map the heap's file a second time, ahead of the collector** | Chosen. 1.5 GB were then allocated in 0.12 s. |

The first version also made the pages that a burst had already reached, and the collector waited behind it for up to 4 s. It now skips those.
A cold node on a full machine can still outrun it, and be silent for a second.

## Time slices

[Short slices](tail.md#waiting-for-a-processor) let a thread that wakes interrupt another, which pays while processors are free. Three
settings took turns every 3 s on one small machine, for every thread of the nodes and the generator.

| | Served/s when overloaded | The median second's p99 at 88% load |
| --- | --- | --- |
| Slices of 0.1 ms | 9,800 | 154 ms |
| The kernel's slices | 10,800 | 162 ms |
| **Those, and no interruption on waking** (`SCHED_BATCH`) | 11,300 | 67 ms |

So each process now takes the last while the machine is over 70% busy with short work.
