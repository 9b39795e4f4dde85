# Large statements beside DuckDB

`testing/benchmarks/warehouse.sh tpch:a writes:4000000 beside:5` ran on 32 cores of an AMD EPYC, with DuckDB 1.5.6 and PostgreSQL 15. The old commit, eeed33bd, and the new, a930a858,
took turns three times, each on freshly started nodes with no rehearsal. A dash is a step that the run's time limit cut off. That also befell TPC-DS every time. All answers agreed.

| | Old | Old | Old | New | New | New |
| --- | --- | --- | --- | --- | --- | --- |
| Processor seconds that the host withheld | 2 | 3 | 370 | 108 | 302 | 249 |
| TPC-H at scale 10, geometric mean in ms | 269 | 272 | 339 | 267 | 290 | 253 |
| DuckDB's | 99 | 106 | 166 | 124 | 163 | 136 |
| The worst query, times DuckDB's | 10.6 | 9.0 | 6.0 | 5.7 | 4.6 | 6.0 |
| Upsert of 400,000 rows, in seconds | 6.27 | 5.68 | - | 1.13 | 1.70 | 1.56 |
| PostgreSQL's | 2.34 | 2.28 | - | 2.27 | 3.91 | 4.04 |
| `MERGE` of as many | 3.99 | 3.93 | - | 1.16 | 1.83 | 1.44 |
| PostgreSQL's | 2.80 | 2.81 | - | 2.69 | 4.03 | 3.97 |
| `COPY` in of 4 million rows | 3.66 | 3.78 | - | 3.61 | 4.73 | 4.26 |
| PostgreSQL's | 7.44 | 6.85 | - | 6.90 | 12.14 | 9.66 |
| `COPY` out | 2.81 | 2.72 | - | 2.74 | 3.99 | 3.68 |
| PostgreSQL's | 2.49 | 2.53 | - | 2.53 | 3.73 | 3.82 |
| p99 of look-ups / writes alone, in ms | 3.6 / 6.6 | 2.6 / 5.0 | - | 3.1 / 5.5 | - | - |
| Beside four clients of TPC-H | 6.7 / 15.6 | 10.5 / 16.4 | - | 35 / 30 | - | - |

DuckDB took 0.2 to 0.4 s for the upsert, the `MERGE` and the export, and 2 to 3 s for the load.

## What it shows

- [Merged chunks](../decisions/merged-chunks.md) bring upserts and `MERGE` to twice PostgreSQL's speed or more. They still use one thread, and spool every row first.
- TPC-H misses its target of 1.5 times DuckDB's time. Every new run had a busy host, which slowed DuckDB more than us, so the better ratio overstates the gain.
- `COPY` out is only level with PostgreSQL. [One thread prints all the rows](../decisions/bulk-transfer.md).
- Short statements beside heavy ones miss their target of twice the calm p99. The one new run was the worst. Five seconds on a busy host cannot tell whether the change is to blame.
  It could be: a busy node still lends only half of its cores, but it now divides a scan into twice as many streams, and copies groups to merge them.

## The changes to queries, and the profile

These were chosen from profiles at scale 1 of TPC-H and 0.3 of TPC-DS, on four crowded cores. There the old code took 1.6 and 0.8 times DuckDB's processor time, which pointed at idle cores.

| Change | Why | Gain by itself |
| --- | --- | --- |
| A quiet node lends all its cores (409824b8) | It lent half | Not measured. Taken out again after this run, as the likeliest cause of the slower look-ups. |
| Threads share the merging of groups, and the reading of `WITH` rows | Merging was 13% of TPC-DS Q4 and 26% of Q75, on one thread | Not measured |
| A date is widened to a timestamp without boxing | A third of the time of TPC-H Q1, and of Q6, Q14 and Q15 together | Not measured |
| `EXISTS` under `OR` is hashed | TPC-DS Q35 built a join for each outer row | 506 to 104 processor ms, with the others |
| Keys of five or more numbers are kept whole | Their dictionaries were 73% of Q75 | Not measured |

The guess that twice the threads would nearly halve the times was wrong. After the changes, 13% of TPC-H's samples are still on one thread, mostly filling hash tables and their bitmaps, and small scans.
That alone limits 32 cores to 6.4 times the speed of one. Unpacking cached pages is another 31%, since a scan unpacks every wanted column before it filters. Those two are the next steps.

At that small scale, 98 of the TPC-DS queries gave DuckDB's rows. Q90 divides by zero there, which is an error here.
