# Figures of single parts

These stood in the manual up to a2096d5e. Most are single runs from before a4f7e0ac, on shared machines.

## The catalog

On an idle machine a commit goes into the log at once. As the leader's machine fills, commits that overlap wait for each other and share one entry and one sync.
That wait is at most 2.5 ms, and it ends once 16 commits have gathered. A lone client never waits, and the `COMMIT` of an interactive transaction waits only on a machine that is two thirds full.

`testing/benchmarks/catalog.sh 40000 2500 25000 150000` runs three members and ten simulated nodes, with 40,000 tables, 100-byte
changes and syncs. This is one run on a virtual machine of 32 cores, after the first rate as a warm-up. A statement is a read point, with a quarter of a pull of the log and an eighth of a commit.

| Read points/s | Median, p99 ms | Commits/s | Median, p99 ms | The members' CPU for a statement |
| --- | --- | --- | --- | --- |
| 2,500 | 0.3, 0.8 | 313 | 1.0, 1.7 | 357 µs |
| 25,000 | 0.3, 0.7 | 3,125 | 0.9, 1.8 | 137 µs |
| 150,000 | 0.5, 1.3 | 18,700 | 1.4, 4.6 | 34 µs |

## Storage at scale

These are single runs on a 32-core AMD EPYC machine that ran other benchmarks on its other cores.

### Metadata

`testing/benchmarks/storage.sh metadata` makes 40,000 tables whose manifests list 2.4 million files, 200,000 of them in one table. The
entries are synthetic: only one of those files exists, so this tests planning and commits, and not reading 600 TB. The cluster had four cores and a busy disk.

| On the largest table, through the endpoint | First | Median |
| --- | --- | --- |
| Read pruned by the key | 191 ms, on new processes | 0.8 ms |
| Read pruned by a column that rises with the key | 23 ms | 0.7 ms |
| Read pruned by a scattered column, which needs every manifest | 389 ms | 2.2 ms |
| Single-row commit | 44 ms | 1.8 ms |

| Other work | Time |
| --- | --- |
| Compaction of a third more files into that table | 2.1 s |
| Clean-up of all tables | 7.8 s |
| Restart of every node, until a pruned read answers | 24 s |

### Cold tables

`testing/benchmarks/storage.sh cold` loads 50 GB of Ledgerline (4.1 billion rows), 13 times engine A's caches, restarts, and adds 30 ms to
each blob request. It reads 103 tables of all sizes once each, half of them with newer runs on top. All nodes shared one process and
12 cores, with one blob node, whose own page cache is behind the delay.

| First read of | Median | 90th percentile | Worst |
| --- | --- | --- | --- |
| One row | 66 ms | 69 ms | 103 ms |
| 100 rows | 65 ms | 67 ms | 101 ms |
| Up to 100,000 rows, grouped | 72 ms | 80 ms | 119 ms |

### An hour of commits

One table took 300 inserts a second for an hour, with readers, three copies, and a retention of 10 minutes. The machine was
shared with builds and tests, at a load average of 35 to 125.

| | At 10 minutes | At 30 | At 60 |
| --- | --- | --- | --- |
| Rows | 0.2 million | 0.6 | 1.1 |
| Files on a blob node | 197 | 260 | 289 |
| A catalog member's directory, MB (it moved between 23 and 49) | 29 | 41 | 46 |
| Its heap in use, MB (it moved between 158 and 248) | 180 | 218 | 226 |

The engine's heap in use stayed between 50 and 76 MB. Each second's p99 had a median of 17 ms in the first ten minutes and 32 ms in the last,
while the machine's load doubled. After a restart, that table and a new one took the same traffic side by side for ten minutes, with a
p99 of 40.5 and 40.4 ms.

```sh
./turntable blob retention 10 --dir DIR
./turntable bench --mix one_table --rate 334 --tables 2 --rows 1000 --connections 50 --move none --before 3600 --timeline t.csv
```

## Indexes

Unless a line says otherwise, the cluster and its clients shared one 8-core AMD EPYC virtual machine with 32 GB, on a host whose speed varied
twofold. So only the ratios are given. Each is a step of `testing/benchmarks/indexes.sh`.

`load reads` gives one client's mean wait, warm, as a multiple of the same by primary key:

| | 5 million rows, A (3 runs) | B | 50 million rows, A (2 runs) | B |
| --- | --- | --- | --- | --- |
| One row by a unique text | 0.95 to 2.19 | 1.03 to 1.46 | 0.90 to 1.10 | 0.95 to 1.05 |
| The next 50 by time | 0.79 to 1.95 | 1.07 to 1.22 | 0.88 to 0.99 | 0.85 to 0.86 |
| A customer's latest 10, against 10 rows in a row | 0.80 to 1.45 | 1.06 to 1.30 | 1.13 to 1.35 | 0.95 to 1.24 |
| An update of one row | 1.10 to 1.57 | 1.02 to 1.10 | 1.13 to 1.39 | 0.99 to 1.27 |

For 50 million rows (`ROWS=50000000`) the cluster was first made with `--blobs 1 --proxies 1 --engines-a 1 --engines-b 1 --memory 27000`, so that
an engine's cache holds the table. With the default engines and memory it does not, and a customer's latest 10 took 3.1 times as long on both.

| Step | Result |
| --- | --- |
| `inserts`: three indexes, one of them unique, 3 runs | Inserts take 1.00 to 1.05 times as long with one client, and 1.13 to 1.19 with 64. |
| `bulk`: the same for a `COPY` of 2 million rows, 3 runs | It takes 2.1 to 2.6 times as long. In PostgreSQL it takes 4.5 to 7.0 times. |
| `build`: `CREATE UNIQUE INDEX CONCURRENTLY` on 5 million rows, under 500 writes/s and a flip every 2 s | 19 s. No write failed, and the longest pair of writes waited 0.46 s. |
| The same with `KILL=1`, which kills engine A's nodes | 23 s, none, and 1.1 s |

`SIZE="--mix indexed" WARM_UP=45 testing/benchmarks/turntable.sh main` is the main job with a third of its short reads and keyed updates by an
index. It ran twice on a 32-core AMD EPYC machine that ran nothing else, and nothing was wrong, lost or refused.

| p99 during the move, at 2,500 statements/s on 40,000 tables | Short reads | Short writes | Dashboards |
| --- | --- | --- | --- |
| Measured | 3.7 and 4.0 ms | 7.1 and 9.3 ms | 5.9 and 6.0 ms |
| Needed | 10 ms | 25 ms | 100 ms |

A cold look-up by a unique key makes at most three blob requests besides those for the row, on any number of runs: a *guide* to all of them,
a directory and a page. `IndexTest` counts them. It makes more in these cases, side by side if the store is slow:

| Case | More requests |
| --- | --- |
| A run's filter lets the key through in error, once in 200 times | One |
| A write of over 128 rows has not been flushed yet | Up to two for each |
| The newer runs are too large for the guide: over 15 million rows, or 2 million while the table is flushed every few seconds | One for each that is left out |
| The index is not unique, so that any run may have matches | Up to three for each run |

## Queries

These were measured on three cores of a shared 32-core AMD EPYC machine, at a load average of 30 to 50.

### TPC-H at scale 1

The fastest of four runs in milliseconds, through the endpoint, with the result cache off. PostgreSQL 15 had the same three cores,
two parallel workers, `work_mem` of 256 MB, its default `shared_buffers`, no JIT, and indexes on `lineitem (l_partkey, l_suppkey)`
and `orders (o_custkey)` besides the keys. Every answer matched. Scale 10 was last measured on [release 0.1.0](first-release-figures.md).

| Query | PostgreSQL | A | B | Query | PostgreSQL | A | B |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Q1 | 1666 | 347 | 363 | Q12 | 419 | 107 | 98 |
| Q2 | 215 | 63 | 40 | Q13 | 1536 | 211 | 238 |
| Q3 | 527 | 235 | 222 | Q14 | 237 | 65 | 81 |
| Q4 | 293 | 126 | 170 | Q15 | 531 | 101 | 113 |
| Q5 | 703 | 152 | 174 | Q16 | 149 | 87 | 75 |
| Q6 | 256 | 94 | 79 | Q17 | 684 | 67 | 67 |
| Q7 | 503 | 145 | 120 | Q18 | 4060 | 144 | 130 |
| Q8 | 170 | 99 | 94 | Q19 | 55 | 57 | 51 |
| Q9 | 1319 | 160 | 142 | Q20 | 221 | 50 | 57 |
| Q10 | 471 | 207 | 204 | Q21 | 511 | 284 | 288 |
| Q11 | 128 | 25 | 32 | Q22 | 63 | 45 | 74 |

The totals are 14.7 s, 2.9 s and 2.9 s. By geometric mean both engines are 3.6 times as fast as PostgreSQL.

```sh
./turntable up --dir /tmp/tpch --detach --proxies 1 --engines-a 1 --engines-b 1 --catalogs 1 --memory 8000
. /tmp/tpch/env
./mvnw -pl :system-tests -am test -Dtest=TpchTest -Dtpch.scale=1 -Dtpch.runs=4 -Dtpch.external
```

`testing/benchmarks/engine.sh` times Ledgerline's short reads and dashboards in the kernel and storage alone.
[The journal](../decisions/packed-pages.md) has its figures.

## System views

A condition on a relation's id, name or schema seeks: `=`, `IN`, a join key, a `LIKE` pattern, or the `~ '^(name)$'` that psql sends.
Any other condition reads every row.

| pgJDBC 42.7 call, with 40,000 tables in one schema | Median round trip |
| --- | --- |
| `SELECT 1`, for comparison | 0.10 ms |
| `getTables` | 0.33 ms |
| `getColumns` | 0.43 ms |
| `getPrimaryKeys` | 0.37 ms |
| `getIndexInfo` | 0.35 ms |
| One table's rows of `information_schema.columns` | 0.30 ms |

Measured with one warm connection asking about random tables for two seconds each, with the client and the whole cluster on two
cores of a shared machine.

`IntrospectionTest` runs psql's `\d` commands, pgJDBC's `DatabaseMetaData`, SQLAlchemy with pandas, and asyncpg against both
Turntable and PostgreSQL, and compares their output.

## Iceberg readers

Three million rows of four columns, read by PyIceberg. The cluster had one blob node and a 384 MB controller, and shared three cores
with the reader. It is one run, on a busy machine.

| Before the load | Seconds to load | Seconds to scan |
| --- | --- | --- |
| The table was filled | 1.0 | 1.6 |
| A change to one row | 1.1 | 1.0 |
| An update of every hundredth row | 2.5 | 0.7 |
| `DROP COLUMN` | 1.8 | 0.7 |

## Generated statements

Each test below starts a real PostgreSQL 15 and compares three answers: its own, engine A's and engine B's.

```sh
# Random well-typed queries and writes over edge values. A failure is shrunk before it is reported.
./mvnw -pl :system-tests -am test -Dtest=GeneratedStatementsTest \
  -Dturntable.generated.statements=100000 -Dturntable.generated.threads=5 -Dturntable.generated.seed=2

# The public sqllogictest scripts whose names match a regular expression (a 110 MB download).
./mvnw -pl :system-tests -am test -Dtest=SqlLogicTest -Dsqllogictest=.
```

Every write goes through a cluster. Most reads run in the test's process, through each engine's own binder, rewriter and kernel;
`-Dturntable.generated.cluster=1` or `-Dsqllogictest.cluster=1` sends them through the cluster too. The generator's productions
are in `testing/system-tests/src/test/resources/turntable/system/sql/grammar.txt`. Fixed cases go in `statements.sql` and `payments.sql`
beside it.

A generated statement that meets a data error on one side only fails the test, unless the engines agree and PostgreSQL itself
[proves](../decisions/evaluation-order.md) that the difference is one of order. For a single operation on one row no difference
is allowed.

| Run | Statements | Through a cluster | Same on all three | Differ by order | Engines differ | Refused | Wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Generated, seed 908 | 400,000 | every write, and 1 read in 1,000 | 398,480 | 1,520 | 0 | 0 | 0 |
| sqllogictest: all 622 scripts, counting the records that PostgreSQL passes | 5,663,730 | 365,947 | 5,663,726 | 2 | 0 | 2 | 0 |

The two refused records write through a view, which was refused when that run was made. The two that differ by order fail here with an overflow and a division by zero.

## Real Spark

    ./turntable test -Pspark -pl :spark-pack -am -Dtest='RealSparkTest,PackerTest' -Devery=8

runs one in eight of the rewriter's cases on Spark, the stand-in and engine A. Without `-Devery` it runs them all.
`SparkEngineTest` runs a cluster: a stale commit, staged changes, errors, cancelling and blockers. With
`-Pspark -Dturntable.engineB=spark`, any system test that uses an embedded cluster runs on Spark.

    ./turntable test -Pspark -Dtest=GeneratedOnSparkTest#smallTables -Dturntable.spark.statements=8000 -Dturntable.spark.seed=906 \
      -Dturntable.spark.threads=3

sends generated reads and writes through a cluster to Spark 4.1.2, with witness checks off, and to PostgreSQL 15.

| Statements | Same answer | A data error on one side, proven to be a legal order of evaluation | Blockers | Wrong |
| --- | --- | --- | --- | --- |
| 8,000 | 7,941 | 43 | 16 | 0 |

Of the run's 6,895 shapes, 5,500 (80%) use the pack.

`largeTablesInANode` and `largeTablesOnACluster` run other statements, on a table of 420,000 rows. They meet several splits, thousands of groups, and joins that Spark plans again as it runs.

| 1,000 statements | Seed | Same answer | A legal order of evaluation | Blockers | Wrong |
| --- | --- | --- | --- | --- | --- |
| In a node | 58 | 993 | 1 | 6 | 0 |

## A Spark cluster

`SparkWaitsTest` checks how long jobs wait after a failure. `SparkClusterTest` compares reads and writes with PostgreSQL's, and kills executors and the batch node. Run it with `./turntable test -Pspark -pl :system-tests -am -Dtest=SparkClusterTest`.

With `-Dturntable.spark.workers=2`, the [generated statements](#real-spark) run on a cluster. Of 700 with seed 45, 678 gave PostgreSQL's answer, 22 got `0A000`, and none was wrong.
Of 1,000 on large tables, 946 gave that answer, 4 differed by a legal order of evaluation, 50 got `0A000`, and none was wrong.
