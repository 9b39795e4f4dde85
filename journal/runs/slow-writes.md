# Where the slowest writes spend their time

**Problem.** Writes are 18% of short statements, so their slowest twentieth is the short p99. The aim was half of 891571a's p99 during a move.
[The tail](tail.md) had blamed the disk and wake-ups, by elimination.

**How we knew.** [Traces](../../docs/operate/monitoring.md#trace-statements) of every transaction, summed by `testing/benchmarks/traces.py`. Tracing all of them added
about a tenth to the median. These are means in µs at 8879806, with 8,000 tables on a quiet 32-core machine. *Slow* is 2.5 ms or more inside the proxy.

| | A write of 1 to 2.5 ms | A slow one, before the move | During it | A transfer under 2.5 ms | A slow one, during the move |
| --- | --- | --- | --- | --- | --- |
| Log sync | 454 | 535 | 656 | 415 | 504 |
| Queue for it | 132 | 307 | 293 | 97 | 172 |
| Replication | 213 | 248 | 348 | 198 | 275 |
| Proxy's work | 216 | 338 | 321 | 499 | 692 |
| Engine's work | 165 | 181 | 347 | 223 | 368 |
| Work in pools, mostly binding, and its queues | | 1,398 | 668 | | |
| The client, between statements | | | | 254 | 525 |
| All, with the ways between nodes | 1,590 | 3,610 | 3,760 | 2,150 | 3,560 |

The guess was wrong. On this host the disk was a quarter of a slow write, and the largest part was *binding*: a driver sends a null without a type,
so each pattern of nulls in an insert was a new shape, and 7% of all writes were still meeting one after a minute. Blob reads and lock waits
were not among any write's eleven largest steps. On a host that withheld a tenth of the time, the sync and its queue were 2.2 ms of a slow write's 3.8.

## What was tried

| Design | Effect | Kept |
| --- | --- | --- |
| One plan for an insert, whichever values are null (988c4e10) | Work in pools fell from 668 µs of a slow write during the move to about 220 | Yes |
| [Pollers that serve every loop](../decisions/shared-pollers.md) | Two cores fewer, with the loops for high rates | Yes |
| Compile after a tenth of the calls (4505af8f). At 50 transfers a second, much of their code never got there. | Engine's work on a transfer 162 µs against 224 and 245; proxy's 379 against 499. No gain in the p99 during the move, and two runs on 8 cores had a p99 of 17 and 18 ms, probably from compiling | At 0.3; see below |
| Hand-overs and releases on the loop; a write keeps its loop for 0.5 ms | A hand-over's two ways take 113 µs. Not measured apart | Yes |
| No early write to a target from before the last wave | One write in a hundred had gone to the old engine first. Not measured apart | Yes |
| Rehearse a third of the reads; members pad their logs out of step | Not measured apart | Yes |
| G1 with huge pages | Median write 1.65 ms against 2.1, but a p99.9 of 12.6 against 7.9 | No |
| Hand a whole wave's locks over at once | Not built. A first write on B costs 460 µs more, of which the hand-over is a quarter and opening the writer most | No |

The log was already written ahead, synced once for each entry on all members at once, and pipelined. Other ways to sync were timed in a C program,
with three writers on one virtual disk and the second to finish counting. Each cell is the median and the p95 in µs.

| | Quiet, 8 cores | Busy, 32 cores |
| --- | --- | --- |
| Through the page cache, with `fdatasync`, as now | 316, 445 | 396, 544 |
| `O_DIRECT`, with `fdatasync` | 288, 409 | 389, 567 |
| `O_DIRECT` and `O_DSYNC` | 252, 343 | 386, 576 |
| The same through asynchronous I/O, polled | 178, 267 | 249, 438 |

Only the last would show, as about a tenth of a transfer. With two writers its p95 was 1,100 to 2,000 µs, and it needs raw system calls in the code that makes
commits durable, so it was not built.

## Result

6,000 tables and 1,500 connections, 32 s of warm-up, no tracing, on a quiet 32-core machine. The two commits ran in turn under the same generator. Waits are in ms, and
the cores include the generator's. Each run of 87c9b95a scaled the compiler's thresholds differently.

| | Short p99 before / during | p99.9 before / during | Median read, write during | Cores |
| --- | --- | --- | --- | --- |
| 7db127d, median of 3 | 4.0 / 4.4 (4.3 to 4.8) | 7.6 / 7.7 | 0.44, 1.81 | 15.9 |
| 87c9b95a, 1 | 3.8 / 3.9 | 9.5 / 7.0 | 0.38, 1.60 | 13.8 |
| **87c9b95a, 0.3** | 3.1 / 4.0 | 6.8 / 7.2 | 0.36, 1.47 | 13.3 |
| 87c9b95a, 0.1 | 4.3 / 4.1 | 33.9 / 8.3 | 0.39, 1.64 | 13.7 |

The p99 fell by a tenth, not by half. With 0.3 it was about 2.8 ms in the calm seconds, and near 5 in the move's first three and in its last waves, when B takes most of its
traffic. Reads and the generator's own lateness are now two fifths of the slowest hundredth. Traces see few of those reads as slow, so they wait before the proxy reads them or after it
answers; we did not find out which.

## The limit

Transfers are 3.5% of short statements, so the p99 cannot be below that of their slowest third. The *median* transfer takes about 2 ms, which is already the target:
three or four round trips to the client, two to engines, up to three to the catalog, and a sync of 0.4 ms. No step is over a quarter of it. The profile of the work is flat and
bound by cache misses: a proxy spends about 45 µs on each turn, where a whole key read takes 27 on a saturated machine. Halving the p99 needs a transfer with fewer turns.
