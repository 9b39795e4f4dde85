# What a dashboard costs an engine

**Problem.** An engine spent about 230 µs on each statement of the main job's mix, and the aim was 60. Dashboards are 30% of the statements, and were taken to be most of that time.
**The aim was missed.** A dashboard now costs about three quarters of what it did on engine A, two thirds on B, and allocates under a third as much. That is still about ten times its limit.

All figures are from four cores of a crowded virtual machine, with 2,000 tables of up to 1,000,000 rows. The same work varied by a tenth between minutes, so builds ran side by side or in turns. Trust the ratios.

## Where the time went

One engine A at 2,500 statements/s, by async-profiler, before these changes. It used about 215 µs a statement.

| | Share |
| --- | --- |
| Dashboards, up to their groups | 23% |
| Other reads, and the sorting and encoding of all results | 16% |
| Writes | 10% |
| Sockets, messages, threads' wake-ups, the collector and the compiler | 51% |

So dashboards were not most of it. Within them, scanning took 37%, and nearly half of that was the decoding of recent commits. Sums took 13%, keys' expressions 10%, and opening and finishing the operators 16%.

## What each change gains

`EngineBenchmark` ran the kernel and the table format on one thread, on tables that were being written, with no helpers, as in a batch. A dashboard has 2,300 rows on average.
Each row adds to the one above. The two times are from two rounds, the second with the processor's cache emptied before each read.

| Change | µs a dashboard | kB allocated |
| --- | --- | --- |
| Before | 135; 158 | 207 |
| No Java streams or codecs in a run, one stream where there are no helpers, sums by `Subtotals`, division by a reciprocal | 140; 144 | 207 |
| Decoded leaves of recent commits (`DecodedLeaves`), and few calls of a function of time (`Plateaus`) | 118; 133 | 204 |
| A scan lends its arrays to the aggregate above it (`Scratch`). This build also pruned every layer. | 106; 119 | 82 |
| Arithmetic and groups' numbers use them too. Timed in another run. | No change seen | 62 |

The first step's gain is within the noise. `Plateaus` matters most on B, where the start of a day is a dozen nested calls: the first two steps took its dashboards by day or hour from 204-236 µs to 124-142.
Reads by key stayed at 9 µs, and ranges at 23. In a cluster an engine now allocates about 40 kB a statement, where it took 76.

| All together, side by side, two runs | Before | After |
| --- | --- | --- |
| Engine A | 143; 122 | 106; 95 |
| Engine B | 156; 152 | 112; 101 |
| TPC-H at scale 0.3 on A, ms for the 22 queries, three runs in turn | 812; 773; 792 | 734; 796; 747 |

TPC-H was timed before the last step.

**Short dashboards now share the batch of the reads by key.** A read that usually took over 120 µs went in a batch of its own, and to another thread. That cost two packets and two wake-ups.
The limit is now 400 µs, the length of a turn on the network thread. One cluster at 3,500/s changed the limit every 5 s. The price is that a read by key may wait behind a few dashboards, which these cores were too noisy to show.

| Limit | Engine, µs a statement | Proxy |
| --- | --- | --- |
| 120 µs | 172; 180; 160 | 214; 208; 184 |
| 400 µs | 143; 147; 146 | 184; 195; 195 |
| 1,500 µs | 150; 145; 147 | 200; 195; 192 |

Each limit's first window is left out, since the nodes were still compiling: 156, 194 and 143 for the engine.

## What was not chosen

| Design | Why not |
| --- | --- |
| One pass for three sums and the count (a7f49e10) | Built. It took 109 and 115 µs beside 107 and 107 without it on A, and B's differed both ways. We infer that these cores are short of instruction slots, and do not wait for the additions. |
| A cache of pages as arrays of longs | Not built. Unpacking a page takes about 1 ns a value and a tenth of a dashboard, and arrays would take about four times the memory. |
| A cache of pages with their commits merged in | Not built. A table is written once for every two or three dashboards, so it would mostly be rebuilding. A leaf is 32 rows at most. |
| One pool of arrays for a whole run | Not built. It gains nothing for long scans, and any cache that a read fills could keep an array by mistake. |

Lending is safe only where no operator keeps a batch. So it is off unless each operator between the scan and the aggregate passes it on (`Operator.lending`), and whatever keeps rows asks for `Rows.kept`.
The source of `KernelTest` spoils each batch that it has lent. `BatchSizesTest` compares random aggregates with the same over single rows, and `LentScanTest` interleaves scans of changing tables. Each failed when its guard was taken out.

## What stands in the way

A loop written by hand for one dashboard, over packed pages in main memory, took 4 ns a row. The same work in a pass for each step took 11. So the limit is about 9 µs, and about 25 for operators like ours. We take about 100:

| Part | Share of the work up to the groups |
| --- | --- |
| Recent commits: walking their tree, copying, and laying them over the pages | 23% |
| Finding and unpacking pages | 18% |
| Aggregates and their arguments | 18% |
| Keys' expressions, and finding groups | 18% |
| Joins and filters | 15% |

No part is large, and the first is mostly misses of the processor's cache. Reaching the limit needs machine code for each plan, from the packed bytes to the sums, and recent commits kept as columns.
Even dashboards that cost nothing would leave an engine above 100 µs a statement at these rates. The larger costs are its messages, wake-ups and writes.
