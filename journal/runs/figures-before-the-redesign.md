# Figures before the redesign

These were the manual's figures at c0b366e6. Their verdict on M8 was wrong: it came from counting in the code, and
[measured round trips](figures-of-a4f7e0ac.md#network-round-trips) miss the target.

## The main job

40,000 tables move from engine A to engine B under 2,500 statements/s. Commit ffc9712d and the last release, bb3bc28b, ran in turn, three times each, with default settings.
No run had a wrong answer, a lost write or an error. Waits are in ms, during the move unless it says otherwise. The host withheld at most 3% of the processors' time.

| | Measure | ffc9712d | bb3bc28b | Needed; Goal |
| --- | --- | --- | --- | --- |
| M1 | Short statements, p99 | 3.9, 4.2, 4.4 | 3.7, 3.9, 4.0 | |
| M1 | Their p99.9 | 7.0, 7.5, 7.6 | 6.9, 6.7, 6.9 | |
| M1 | p99 of reads | 2.8, 3.0, 3.0 | 2.6, 3.0, 2.6 | 10 |
| M1 | Of writes | 5.9, 6.1, 6.4 | 5.4, 5.5, 5.9 | 25 |
| M1 | Of dashboards | 4.8, 4.8, 5.0 | 4.7, 5.5, 4.9 | 100 |
| M2 | Within 1 s of their table's flip, p99 | 4.7, 4.9, 5.2 | 4.4, 5.1, 4.9 | 50; 1.1x M1 |
| M2 | The worst of those | 31, 11, 33 | 27, 26, 28 | 1,000; 25 |
| M3 | Short p99 before the move | **4.5, 10.3, 6.3** | 2.4, 2.9, 3.1 | During / before: 1.5; 1.1 |
| | Their p99.9 before the move | **72, 86, 96** | 5.4, 5.2, 5.0 | |
| M6 | Moving every table, s | 41, 40, 41 | 40, 39, 39 | 600; 40 |
| M7 | Cores, the generator's included | 14.8, 14.7, 14.7 | 14.4, 14.4, 14.4 | 1.5x PostgreSQL; half |
| | A catalog member's resident memory, GB | 1.3, 1.3, 1.4 | 0.9, 0.9, 0.9 | |

So during the move the short p99 is 5 to 10% higher than in bb3bc28b, and a run takes 5.5% more processor time. Before the move, each run of ffc9712d had waits of about 0.1 s, whose cause is not known; the p99 of writes reached 25.4 ms in one. They make M3's ratio say nothing.
Most of the cores [poll](../../lib/net/src/main/java/turntable/net/package-info.java). The generator was late by 0.5 to 0.7 ms at the p99.

Some statements that Ledgerline does not send pay for their locks. These round trips are counted in the code, not timed:

| Statement | More than in bb3bc28b |
| --- | --- |
| A transaction's first read of a table | 3 |
| A write through a view, with several parts, or that reads a second table | 5 to 9 |
| A locking read of several tables | 2 for each table and batch |
| `CREATE TABLE`; `COPY FROM`; `ALTER SEQUENCE` | About 6; 3; 2 |
| The commit of large changes to several tables | 1 for each table after the first |

    WARM_UP=45 testing/benchmarks/turntable.sh main

All figures below, and those on the other pages, are from bb3bc28b or earlier unless they say otherwise.

### Beside PostgreSQL

Two runs each, in turn, at a tenth of the size (`SIZE="--tables 4000 --rows 1000000"`). PostgreSQL moves nothing. It had 12 s of warm-up against 32,
and its generator was late by 1.7 ms at the p99, over a fifth of the figure. Both may count against it.

| | Short p99 | p99.9 | Cores, the generator's included |
| --- | --- | --- | --- |
| Turntable, during the move | 3.6, 3.9 | 6.3, 7.6 | 13.5, 13.4 |
| One PostgreSQL 15 node | 6.2, 6.1 | 9.2, 9.6 | 8.7, 9.1 |

Without the generator that is about 1.5 to 1.6 times PostgreSQL's processor time, so M7 is **not shown** to be met.

At full size, on another machine and in one run each, PostgreSQL had a p99 of 3.9 and a p99.9 of 10.3. With two standbys, behind four PgBouncer 1.25
processes, it had 12.1 and 74; the standbys had just been copied onto the one disk that all three share, which may have slowed their writes.

    WARM_UP=30 BEFORE=30 testing/benchmarks/peers.sh postgres:2500 replicated:2500

## High rates

One run at full size, with default settings. Nothing was wrong, lost or unserved.

| | Offered/s | Served/s | Short p99, ms |
| --- | --- | --- | --- |
| Before the move | 25,000 | 24,900 | 9.2 |
| Five minutes of moves, 27 in all | 25,000 | 25,000 | 20.4 |
| 20 s of overload | 50,000 | 43,700 | 2,640 |
| The next 10 s | 25,000 | 37,600 | 2,440 |
| The 10 s after those | 25,000 | 25,000 | 15.4 |

That meets what M4 and M5 need, and misses M4's goal of 100,000/s: [the machine is full](../runs/high-rates.md#the-limit) at about 45,000.
Under the overload a busy row's queue gave `40001` 20,681 times in all, and one write took 25 s with its retries. The first move back took 0.8 s.

    WARM_UP=60 DURING=300 testing/benchmarks/turntable.sh overload:25000

## The other targets

| | Measure | Needed; Goal | Measured | Verdict |
| --- | --- | --- | --- | --- |
| M8 | Round trips: key read, keyed write, transfer | 2, 4, 7 | 2, 4, 7, counted in the code; one more on a table that is being written, or has not been lately | Met |
| W1 | Inserts into one table, 200 clients | 3,000/s; PostgreSQL's | 32,800/s against 70,200, without flips or readers | Goal **missed**; not run through flips |
| W2 | Updates of one row, 8 and 200 clients | 1,000/s; 2x PostgreSQL | 8,100/s against 3,100; 7,100 against 2,400 | Goal met |
| W4 | TPC-B, and one pair of rows, against PostgreSQL | Half; 2x | 0.37 and 0.64 | **Missed** for TPC-B |
| I1 | By an index, against by key | 3x; 1.5x | [Indexes](figures-of-parts.md#indexes) | Needed met while an engine's cache holds the table |
| F2 | Stall at one node's fault | 2 s, 5 s; 0.3 s, 1 s | [Large clusters](many-machine-figures.md#one-node-at-fault) | **Missed** |
| F3 | Broken promises | None | No wrong answer or lost write in 500,795 operations under faults, partitions and power cuts included. Batches of about 100 statements took up to 15 s, and one `CREATE INDEX` 27 s across a power cut. | **Missed** on the 10 seconds |
| F4 | Nodes killed by heavy work | None | None in half an hour of 1,000 clients on 8 cores. 67% of the heavy statements got `40001`, and the p99 of short reads and writes was 200 and 315 ms. | No node died; the test's limit of 250 ms is **missed** |
| D1 | Differences from PostgreSQL | None | [SQL](figures-of-parts.md#generated-statements), and the [known issues](../../README.md#known-issues) | **Missed** by the few listed there |
| D2 | Planted drift | All; 9 in 10 before any client | [Blind trials](../decisions/drift-checks.md) | Met after changes; each blind trial **missed** |
| D3 | PostgreSQL's regression scripts that give the same | 80%; 95% | 72.6% on each engine | **Missed** |
| S1, S2, S5 | Rates on many machines | | [Large clusters](figures-of-a4f7e0ac.md#large-clusters) | **Missed** |

W1, W2 and W4 are the median of three runs of `testing/benchmarks/writes.sh`, against the best of three of PostgreSQL between them. W3, L1, L2, F1, Q1 to Q3, S3 and S4 were last
measured on [release 0.1.0](../runs/first-release-figures.md).

## Method

The cluster and the load share one virtual machine with 32 AMD EPYC cores and 125 GB. It ran nothing else, but its host
had other tenants. The cluster is the default of `turntable up`: 13 separate processes, three copies, `fsync` on.
The result cache is off.

Ledgerline is 40,000 tables, the largest with 10,000,000 rows, and 9,000 pgJDBC connections. It sends 55% short reads, 30%
dashboards, 12% short writes and 3% catalog queries, beside a long read and a long write. The load is open loop: a wait
runs from when the statement was due, and includes retries. The generator reports its own lateness.
Every answer is checked, and every table is audited at the end. Each run starts new processes on a copy of the loaded cluster, draws a new
seed, and is timed for 15 s before the move.

The scripts need Linux and `jq`, and each prints its steps and further needs with `--help`. To measure another commit, set
`TURNTABLE` to its launcher and `WORK` to another directory. `./turntable demo` runs the main job from nothing.
