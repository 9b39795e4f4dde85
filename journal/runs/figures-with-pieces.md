# Figures with pieces

Each commit ran in turn with c0b366e6 on 32 cores, by the manual's [method](../../docs/performance.md#method). c0b366e6 ran with `-Dturntable.polling=false` in the main job.
Cells list the runs in order. Waits are in ms. Stolen time is summed over the cores.

| Main job, 4,000 tables | c0b366e6 | b29b706c |
| --- | --- | --- |
| Short p99 before | 4.46, 5.77, 5.76 | 5.18, 4.18, 5.04 |
| Short p99 during | 5.72, 7.28, 6.56 | 6.25, 5.98, 5.91 |
| Reads, p99 during | 3.49, 4.31, 3.88 | 3.54, 3.47, 3.48 |
| Writes | 8.14, 10, 9.27 | 9.24, 9.3, 9.35 |
| Dashboards | 4.8, 5.54, 5.08 | 4.98, 4.91, 4.94 |
| Near a flip, p99/worst | 7.33/39.7, 9.85/47.8, 8.86/43.9 | 9.57/29.6, 9.42/25.1, 9.27/20.2 |
| Nodes' cores | 4.4, 5.3, 5.0 | 4.9, 4.6, 4.8 |
| 25,000/s: nodes' cores | 16.4, 16.6, 16.4 | 12.2, 13.0, 12.7 |
| 25,000/s: short p99 before | 8.21, 7.7, 8.44 | 18.3, 21.5, 20.7 |
| 25,000/s: reads' median before | 1.58, 1.47, 1.59 | 7.46, 8.11, 8.05 |
| 25,000/s: short p99 moving back | 574, 529, 238 | 413, 206, 388 |
| Stolen seconds | 5.9, 4.9, 2.9 | 1.5, 3.3, 3.0 |

| pgbench, a second | c0b366e6 | a02c7f0e | PostgreSQL |
| --- | --- | --- | --- |
| key:128 | 18,284; none; 54,121 | 21,924; 85,508; 123,819 | 87,680 |
| insert:200 | 11,667; none; 30,867 | 14,864; 31,304; 35,321 | 21,456 |
| tpcb:64 | 654; none; 2,465 | 2,656; 2,524; 2,824 | 2,336 |
| piped-tpcb:64 | 1,883; none; 3,893 | 7,102; 7,237; 8,455 | 3,280 |
| Stolen seconds | 799; 407; 95 | 819; 105; 33 | Within the 799 |

The runs' time limit cut off c0b366e6's second run, PostgreSQL's second and third, and the first run of payments. Payments at 2,500/s had, as p50/p99:

- Second run: 4,870/5,698 before the flips and 1,645/3,672 during them, with two refusals.
- Third run: 9.31/20.2 and 10.8/326. It counted 7 failures in 17 moves; the examples shown were migrations that halted for their median.

## Earlier single runs

Each arrow leads from c0b366e6.

| Commit | insert:200 | tpcb:64 | piped-tpcb:64 |
| --- | --- | --- | --- |
| 876f45e2 | 37,610 → 23,592 | 2,834 → 2,808 | 4,687 → 3,101 |
| PostgreSQL beside it | 85,623 | 8,859 | 12,775 |
| 17ef014a | 15,094 → 31,204 | 2,013 → 2,534 | 3,876 → 6,531 |

In 876f45e2 a fault kept every piece from running, and the log's turns paced a closed loop, which has since changed. Offered 150 payments/s, c0b366e6 served 145/s,
and 23/s through flips, with a p99 of 27 to 31 s.

17ef014a's host stole up to a tenth of the time. Payments at 2,500/s had a p50/p99 of 11/23, and 42/681 while their tables flipped every 0.4 s. Two of 15 migrations halted for
their median. Offered 10,000/s it served 5,448/s, and 2,134/s through flips. At 25,000/s from a cold start both commits fell seconds behind, with 15.4 → 15.2 cores for all nodes.
At 2,500/s the short p99 during the move was 7.1 → 7.0.
