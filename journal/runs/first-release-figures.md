# The figures of release 0.1.0

The page of figures as it stood at 891571a, kept for its losing settings and its peers. [Today's](../../docs/performance.md) replace it.

## The main job

The main job moves 40,000 tables from engine A to engine B under 2,500 statements/s. Figures are for commit 51d3ee8: the median of
three runs, with the worst in brackets. Three runs of the [baseline](baseline.md) alternated with them. No move had a wrong
answer, a lost write or an error.

| | Measure | Now | Baseline | Needed | Goal | Verdict |
|---|---|---|---|---|---|---|
| M1 | Short reads, p99 during the move | 5.5 ms (5.8) | 11.2 (11.4) | 10 | 2 | Needed met, Goal **missed** |
| M1 | Short writes | 9.6 ms (10.7) | 23.6 (24.0) | 25 | 5 | Needed met, Goal **missed** |
| M1 | Dashboards | 7.6 ms (7.6) | 16.2 (17.2) | 100 | 20 | Goal met |
| M2 | Short statements within 1 s of their table's flip, p99 | 9.4 ms (12.1) | 21.7 (22.6) | 50 | 10 | Needed met, Goal met in two runs of three |
| M2 | The worst of them | 26 ms (31) | 88 (102) | 1,000 | 100 | Goal met |
| M3 | Short p99 during / before the move | 1.30 (1.43) | 1.21 (1.23) | 1.5 | 1.1 | Needed met here, but **missed** when fully warm; see below |
| M3 | Errors that clients see | none | none | 0.1% | none | Goal met |
| M6 | Moving every table | 34.5 s (35) | 35.9 (38.4) | 600 | 120 | Goal met |
| M6 | Moving all back; two moves, with the result cache on | 0.5 and 0.8 s | | 60 | 5 | Goal met |

The move has been paced since, at efda6f8, and takes about 86 s. One run of `./turntable demo` there, on a shared machine and with 60 s
of warm-up, had a p99 during the move of 5.6 ms for reads, 11.7 for writes and 6.9 for dashboards. Its short p99 was 2.8 ms before the
move and 7.6 ms during it. That is 2.7 times, which misses M3; see
[the journal](../decisions/collector.md).

The median read took 0.7 ms and the median write 2.2 ms. With the result cache on, one run moved the tables back, to B and back again
at a p99 of 5.1 ms for reads, 8.3 for writes and 8.2 for dashboards.

![Each second's p50, p99 and worst wait of short statements, through a move and three deaths](first-release-move.svg)

After the second run's move, the catalog's leader, an engine node and a blob node were killed in turn, and each was started 5 s later.
The worst short wait was 157 ms at the leader's death, 57 ms at the engine's and 35 ms at the blob node's. It was 418 ms a few
seconds after the engine was started again. Two attempts were refused and retried.

```sh
export WARM_UP=40
testing/benchmarks/turntable.sh deaths:2500 one-table:3300
testing/benchmarks/plot.py /tmp/turntable-benchmarks/deaths:2500.{csv,events} >move.svg
testing/benchmarks/turntable.sh main cached rate:20000     # the last two kept moving for at least 10 s
WARM_UP=90 DURING=300 testing/benchmarks/turntable.sh overload:25000
```

### Higher rates

One run each. None had a wrong answer.

| Offered | Commit | Short p99 | |
|---|---|---|---|
| 20,000/s | 51d3ee8 | 18.9 ms before a 24 s move, 96 ms during it | No refusals |
| 25,000/s for 5 minutes of moving, then 50,000/s for 20 s | 51d3ee8 | **Endless**, from before the first move to the end | 6.8 million refusals; 3.5 million statements never served |
| 15,000 and 25,000/s on B, with no move | a3263ea, `-Dturntable.loops=2` | 14.4 and 26.3 ms | 40,000/s fell behind, with refusals |

In the second, the host withheld 16% as much processor time as the run used, against 1% in the others. But 25,000/s starting on A
also failed on a calm host, at a3263ea.

### Memory and CPU

From the first run of the main job. Resident memory is that of the role's largest process at the end.

| Role | Processes | Resident, MB | Cores, all processes |
|---|---|---|---|
| Proxy | 2 | 1,587 | 6.5 |
| Engine A | 2 | 2,417 | 2.1 |
| Engine B | 2 | 3,319 | 2.8 |
| Catalog | 3 | 1,478 | 5.0 |
| Blob | 3 | 1,090 | 0.3 |
| Controller | 1 | 1,213 | 0.3 |

With the load generator, the machine kept 17.8 cores busy, and the baseline 13.3. Most of that is network threads polling. At a3263ea,
`-Dturntable.polling=false` cut 13.7 cores to 5.8, and raised the short p99 from 6.1 to 7.6 ms.

## The other targets

| | Measure | Needed; Goal | Measured | Verdict |
|---|---|---|---|---|
| M4 | Rate held for 5 minutes of moving, short p99 under 50 ms | 25,000/s; 50,000/s | [Not held](#higher-rates), nor was 20,000/s. No lower rate was run for 5 minutes | **Missed** |
| M5 | Twice that rate | Refusals, no collapse, normal 10 s after | Overload brings refusals, but waits grow past 30 s. Recovery from a rate that holds was not measured | **Missed** |
| W1 | Commits to one table through flips, p99 under 25 ms | 3,000/s; 40,000/s | At 3,000/s with readers, 7.4 ms before and 30.9 ms through 11 flips in about 9 s | **Missed** |
| W2 | Updates of one row | 1,000/s; 2x PostgreSQL | [Below](#single-tasks) | Needed met; Goal met with 200 clients, **missed** with 8 |
| W3 | After an hour at 300 commits/s | p99 within 1.2x; bounded | [Storage](figures-of-parts.md#an-hour-of-commits) | Bounded; the p99 is **not shown**, since the machine's load doubled |
| L1 | A 40-minute read and write through flips | Both right; neither starts over | [Long writes](../decisions/long-writes.md) | Goal met, in one run |
| L2 | Attempts for each short commit; short p99 against no job | 1.05, 2x; 1.01, 1.2x | The same page, on a shared machine | Needed met; the p99's Goal met in one run of two |
| F1 | Stale commits that arrive, and none commits | 10,000 | [Faults](../../docs/develop/fault-tests.md) | Met |
| F2 | Stall when a node is killed; frozen or cut off | 2 s, 5 s; 0.5 s, 1.5 s | [Below](#stalls), and the plot above | Goal met with light traffic; over 5 s once when clients fought over rows |
| F3 | Broken promises | None | [Faults](../../docs/develop/fault-tests.md) | Met |
| D1 | Differences from PostgreSQL | None | [SQL](figures-of-parts.md#generated-statements) | **Missed** by the few listed there |
| D2 | Planted drift | All caught in 60 s; 9 in 10 before any client | [Drift](../decisions/drift-checks.md#results) | Met after changes; the blind trial **missed** |
| Q1 | TPC-H at scale 10 against PostgreSQL | Within 3x; 2x faster | [Below](#tpc-h-at-scale-10) | Goal met on 21 of the 22 queries taken together |
| Q2 | Proxy CPU against Pgpool-II | Level; half | [Below](#single-tasks) | Goal met at ccef01c; **not measured** since threads poll |
| Q2 | An uncached rewrite against Calcite | Level; 10x faster | The same: 6 to 9 times as fast | Needed met, Goal **missed** |
| Q3 | `COPY` in and a result out against PostgreSQL | Within 2x; 2x faster | The same | Needed met, Goal **missed** |
| S1, S2 | The rate on 1,000 machines, and for each machine | 25,000/s, 70%; 250,000/s, 90% | [Large clusters](figures-of-a4f7e0ac.md#large-clusters) | **Missed** |
| S3 | Metadata of 2.4 million files: a pruned plan, a restart | 100 ms, 30 s; 10 ms, 5 s | [Storage](figures-of-parts.md#metadata) | Plans meet the Goal once warm, and **miss** Needed at first; the restart meets Needed |
| S4 | First read of a cold table in 50 GB | 250 ms; 100 ms | [Storage](figures-of-parts.md#cold-tables) | Needed met; Goal met by 9 reads in 10 |

## Beside other systems

PostgreSQL 15 is one node with `fsync` on. It keeps one copy where Turntable keeps three, and moves nothing. It does more for
a write in one respect: it updates a B-tree before it answers. PgBouncer 1.18 relays bytes without parsing them. Pgpool-II 4.3
parses each statement to route it. Turntable's proxy also binds the statement, checks rights and gets a read point from the catalog.

### Ledgerline, with no move

One run each at 5d419ab, 12 s at each rate. Waits are p99 in ms.

| Server | Clients | At 2,500/s: reads, writes, dashboards | Short, at 5,000/s | 10,000/s | 15,000/s | Highest rate under 50 ms |
|---|---|---|---|---|---|---|
| PostgreSQL | 9,000 | 8.3, 14.8, 26.9 | 13.1 | 84 | 534 | 5,000/s |
| Behind PgBouncer | 9,000 | 5.7, 7.9, 15.8 | 40.3 | 1,027 | 17,105 | 5,000/s |
| Behind Pgpool-II | 9,000 | 6.8, 10.7, 19.5 | 10.9 | 70 | 3,863 | 5,000/s |
| PostgreSQL | 300 | 5.8, 9.0, 23.3 | 7.3 | 11.8 | 30.4 | 15,000/s |
| Behind Pgpool-II | 300 | 6.6, 9.7, 22.0 | 8.5 | 9.0 | 36.7 | 15,000/s |

PostgreSQL had 21 GB of buffers in huge pages. One PgBouncer process pooled 96 connections by transaction, and its clients named no
prepared statements, which that version would lose. Several processes or a newer version should go further.

Two things count against these peers. The host was busy, and withheld 5 to 20% as much processor time as the runs used. The load
generator then woke clients from one thread, which may itself have limited rates from 15,000/s up.

```sh
WARM_UP=30 BEFORE=12 CONNECTIONS=9000 testing/benchmarks/peers.sh {postgres,pgbouncer,pgpool}:2500,5000,10000,15000,20000
```

### Single tasks

At ccef01c, which is older than the main job's figures. The pgbench figures are closed loop, one 6 s sample each, with no flips or readers.

| | Task | Turntable | Peer |
|---|---|---|---|
| W1 | Single-row inserts into one table, 200 clients | 16,300/s | PostgreSQL 51,900/s |
| W1 | Commits to one Iceberg 1.12 table | | Defaults: 19/s with one writer; 24/s with 16, where 1 in 5 fails. Tuned: 262/s and 302/s |
| W2 | Updates of one row, 200 clients | 10,500/s | PostgreSQL 1,980/s |
| W2 | The same, 8 clients | 1,560/s | PostgreSQL 2,600/s |
| W2 | The same in `BEGIN` ... `COMMIT`, 8 clients | 250/s | PostgreSQL 1,990/s |
| Q2 | Proxy CPU for a prepared key look-up, 50 clients | 66 µs at 32,400/s | Pgpool-II 153 µs at 68,600/s; PgBouncer 32 µs at 29,500/s |
| Q2 | An uncached rewrite of a look-up, a dashboard and TPC-H Q8 | 11, 130, 199 µs | Calcite 1.42: 100, 939, 1,244. SQLGlot 28.10: 355, 1,658, 2,759, or with types 1,621, 5,482, 9,975 |
| Q3 | `COPY` of 2,000,000 rows into a table with a key; median (worst) of 3 | 2.7 s (3.4) | PostgreSQL 3.8 s (4.0) |
| Q3 | The same rows out by `SELECT` through psql | 2.4 s (2.5) | PostgreSQL 1.6 s (1.8) |
| Q3 | The same by `COPY TO` | 1.7 s (1.8) | PostgreSQL 1.1 s (1.1) |

Iceberg's commits write no data file and sync no metadata file; its catalog is in PostgreSQL. Its figures are from a later script
on shared cores. Calcite and SQLGlot print Spark SQL, but do not try to keep PostgreSQL's answers.

```sh
STEP_SECONDS=6 testing/benchmarks/peers.sh commits proxies bulk iceberg rewrites
```

### TPC-H at scale 10

At 8d5f655, on the same 16 cores for each system, while another benchmark loaded 50 GB on the other 16. That competed for disk and page cache,
which may have hurt PostgreSQL most. It ran out of disk on Q18, so the figures leave that query out. Both engines gave
PostgreSQL's answers to the other 21. Each query counts with the faster of two runs.

| | PostgreSQL | Engine A | Engine B | DuckDB 1.5 |
|---|---|---|---|---|
| Total, s | 119 | 14.3 | 15.5 | 3.5 |
| Geometric mean, ms | 3,190 | 547 | 570 | 130 |

PostgreSQL had two indexes besides the keys, and parallel workers. DuckDB ran in its client's process, with no keys.

```sh
MEMORY=36000 RUNS=2 taskset -c 0-15 testing/benchmarks/tpch.sh load:10 postgres a b duckdb
```

## Method

The cluster and the load share one virtual machine with 32 AMD EPYC cores and 125 GB. It ran nothing else, but its host
had other tenants. The cluster is the default of `turntable up`: 13 separate processes, three copies, `fsync` on.
The result cache is off unless stated.

Ledgerline is 40,000 tables, the largest with 10,000,000 rows, and 9,000 pgJDBC connections. It sends 55% short reads, 30%
dashboards, 12% short writes and 3% catalog queries, beside a long read and a long write. The load is open loop: a wait
runs from when the statement was due, and includes retries. Every answer is checked, and every table is audited at the end.
Each run starts new processes on a copy of the loaded cluster, draws a new seed, warms up for 40 s and is timed for 15 s
before the move. The baseline gets the same load generator.

The scripts need Linux and `jq`, and each prints its steps and further needs with `--help`. To measure another commit, set
`TURNTABLE` to its launcher and `WORK` to another directory. `./turntable demo` runs the main job from nothing.

## Stalls

The longest time from any client's first try to its answer, through refusals, with one node at fault. Clients of a faulty proxy
are left out. Each figure is of one fault, measured before release 0.1.0 on twelve cores of a shared machine.

| Node | `kill` | `freeze` | `isolate` |
| --- | --- | --- | --- |
| Catalog leader | 0.26 s | 1.05 s | 1.15 s |
| Catalog follower | 0.08 s | 0.07 s | 0.05 s |
| Engine A | 0.32 s | 0.51 s | 1.08 s |
| Engine B | 0.21 s | 1.07 s | 1.30 s |
| Blob | 0.08 s | 0.06 s | 0.08 s |
| Proxy | 0.22 s | 1.22 s | 0.04 s |
| Controller | 0.06 s | 0.04 s | 0.04 s |

Some faults were shorter than the second that it takes to notice a silent node, so a low figure for `freeze` is no upper bound.
The run used `--seed 6 --clients 8 --flip-millis 500 --count 21`, with these 21 pairs as `--faults`.
