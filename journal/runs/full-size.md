# The main job at full size, against the last release

Since c0b366e6, the main job had been timed only at a tenth of its size, and against c0b366e6 with polling off. That said that the two were level.
It was not the comparison that a user gets, since c0b366e6 polls by default on one machine.

c0b366e6 and ab3d88dd ran in turn on 32 cores, with 40,000 tables, default settings and 45 s of warm-up. Cells list the runs in order, and waits are in ms.
No run had a wrong answer, a refusal or an unserved statement.

| | c0b366e6 | ab3d88dd | PostgreSQL alone, one run |
| --- | --- | --- | --- |
| Seconds that the host withheld, over all cores | 103 (with PostgreSQL's run), 5, 2 | 9, 3, **1,387** | |
| Short p99 before the move | 4.0, 3.0, 3.1 | 7.1, 5.0, 66 | 7.5 |
| During it | 5.8, 4.5, 4.4 | 8.9, 6.7, 51 | |
| Its p99.9 | 64, 34, 39 | 12.6, 10.2, 85 | 12.2 |
| A read's median | 0.50, 0.45, 0.45 | 1.4, 0.93, 2.4 | 1.1 |
| A write's median | 2.1, 1.8, 1.8 | 4.6, 3.2, 8.0 | 2.6 |
| p99 of reads | 3.9, 3.3, 3.1 | 4.6, 4.0, 34 | 4.8 |
| Of writes | 8.7, 7.0, 7.2 | 11.7, 9.2, 77 | 10.9 |
| Of dashboards | 6.5, 5.9, 4.9 | 7.6, 5.9, 38 | 19.3 |
| Near flips: p99 | 6.8, 14.7, 8.3 | 11.4, 8.3, 16 | |
| The worst of those | 41, 104, 123 | 45, 21, 82 | |
| Seconds to move | 39, 39, 41 | 60, 42, 89 | |
| Nodes' cores | 13.9, 13.6, 13.8 | 7.6, 5.9, 7.2 | 5.6 |
| The generator's p99 lateness | 1.4, 0.6, 0.7 | 0.9, 0.6, 6.1 | 1.3 |
| The controller's resident memory, GB | 1.2, 1.3, 1.3 | 2.5, 1.9, 2.6 | |

**The p99 is one and a half to two times the last release's,** on half the cores. That fits what [polling](../decisions/rounds.md#polling-is-gone) was known to give, but these runs do not show it apart.
The p99.9 is a third of the last release's: each of its runs had one second with waits of over 100 ms, late in the move.

The third run says more about the host than about the code. The host withheld a sixth of the processors' time, and waits were long before the move as well.

PostgreSQL with two standbys was left out, because three copies of the full size do not fit on that machine's disk. Loading PostgreSQL took 14 minutes, c0b366e6 four and ab3d88dd two, each of those beside PostgreSQL's load.

## Two faults in the method

- Cores were counted until the audit began. That took in up to ten seconds without traffic, in which the long jobs ended, so earlier counts of cores are too low.
  They are now counted until the move ends.
- With rising rates, the generator chose its [lanes](../decisions/load-generator.md#lanes) by the first rate. It now goes by the highest.

## Rising rates, and the peers

5230a91c ran at a tenth of the size, in turn with both peers. [The manual](../../docs/performance.md#higher-rates) has the waits. No answer was wrong.

| Run, in order | Seconds that the host withheld | Servers' cores at 2,500/s | Served when behind |
| --- | --- | --- | --- |
| Turntable | 86 | 4.6 | 38,111 of 50,000/s |
| PostgreSQL alone, then its pgbench | 176 | 4.7 | 14,848 of 20,000/s |
| Turntable's pgbench, then the overload | 83 | | 47,988 of 50,000/s |
| PostgreSQL with standbys | 9 | 3.6 | 21,798 of 30,000/s |
| Turntable | 2 | 4.0 | It kept up with 50,000/s, at a p99 of 347 ms |
| PostgreSQL's pgbench | 1 | | |

PostgreSQL alone had the worst host, and its generator was late by the whole wait, probably for want of a processor beside 9,000 sessions.
The generator did not take that for falling behind, and went on to 50,000/s, where about 14,000 were served. The plot leaves those steps out.
Time ran out before Turntable's second pgbench run.

The manual's TPC-B and payments are from [90447e7a](../decisions/payments-through-flips.md), but for the stored function and the highest rate, which are from 2416f301.
Its large statements are from [a930a858](beside-duckdb.md).
