# Heaps that grew on every core

**Problem.** At 25,000 statements/s, [three runs in six](../../runs/awake-loops.md) had one stall of 0.3 to 2.3 s. The generator was late by most of it, and no collector logged a pause.

**How we knew.** `testing/benchmarks/watch.py` samples every thread ten times a second. In [six more runs](../../runs/climbing-to-50000.md) it caught one stall, of 5 s.

| Averages over the 20 s at 25,000/s | The run that stalled | The other five |
| --- | --- | --- |
| Cores in the kernel | 7.5 | 3.0 to 3.6 |
| Cores in the generator's common pool, which makes heap pages | 3.1 | 0.3 at most |
| Cores in the two threads that make engine A's heap pages | 1.3 | 0.3 at most |
| New shared memory, where the heaps are, in GB/s | 1.0 | 0.7 to 1.1 |

**Cause.** ZGC passes its soft limit when the allocation rate rises. `HeapGrowth` then made pages up to a quarter beyond what was in use, with a thread on every core.
That is kernel work, and in a virtual machine the host must find the memory too. It took the processors from the lanes or loops of the same process.
Nodes and the generator share this code. The stall that we caught was mostly the generator's own; the earlier ones were not watched, but their lateness fits.

**Fix.** While the machine switches threads as often as short statements make it, one thread makes the pages, and rests three times as long as it works.
A heap then also grows later: once it collects for a fifth of the time, not a tenth. Beside long work alone, pages are made as before.

To see the cause by itself, we ran four threads that each worked for 130 µs in every 250, on five shared cores. A fifth filled 5 GB of a heap whose soft limit was 3 GB. The builds took turns.

| Their lateness, ms | Before | After |
| --- | --- | --- |
| p99 | 333, 334, 329, 196 | 5, 9, 9, 5 |
| Worst | 359, 405, 349, 227 | 18, 47, 53, 17 |

Then whole clusters ran in turn on 32 cores, with 4,000 tables. Each climbed to 25,000/s in 30 s and was timed for 15 s, with nothing moving. The builds differed only in this fix.

| | Before | After |
| --- | --- | --- |
| Seconds that the host withheld, over all cores | 185, 8, 1 | 174, 2, 1 |
| Short p99, ms | **345**, 10.3, 8.1 | 35, 8.2, 8.8 |
| The worst wait | 493, 50, 26 | 95, 25, 38 |
| The generator's p99 lateness | 325, 2.8, 2.3 | 15, 2.4, 2.4 |
| Cores in the kernel | 6.5, 3.9, 2.8 | 3.0, 2.7, 2.9 |

The stall came again on the slow host, with the same marks, and not in the run with the fix that followed. That is one pair. On a calm host the builds are level.

The price is that a heap which outruns the gentle pace gets small pages there, and its own threads touch them first. We did not time that.

## A wrong guess: compiled code that is given up

The JVM leaves out branches that it has never seen taken. A first backlog takes many, and a starved proxy still had half of its Java samples in slow code two minutes later. We expected this to be the stall.
No such burst stood out in the stall that we caught.

| Tried | Result |
| --- | --- |
| Compiling without such guesses (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`), on one of two proxies side by side | It gave up 163 methods against 793. Once warm, key reads took 5 to 23% more time. Dropped. |
| A method of its own for the body of a session's loop | Kept. The loop never returns, so hundreds of sessions each gave up the same compiled code, and then stayed in the interpreter. Its gain was not timed alone. |
