# Real Spark as engine B

The problem: tables must move to an engine that we did not write, and keep every promise. That engine must read exactly the
read point's versions with a session's staged changes, and must not commit when it is stale.

All figures are from a 20-core share of a machine whose load average was 60 to 110, so processor times mean more than waits.

## Where to cut

| Option | Outcome |
| --- | --- |
| Spark reads and commits Iceberg snapshots | Not built. Staged changes and the writer's re-checks are in no snapshot, and locks and the fence would need a second implementation. |
| A Spark cluster elsewhere, with the table module on its executors | Not built. Each task would need the cluster's secret, the log's tail and the staged parts. It is the way to queries larger than one machine. |
| Spark inside the node, given text and each slot's rows | Chosen. Writes were already queries, so the writer did not change, and the stand-ins pay one interface call. |

Spark's libraries clash with ours (Jackson, Parquet), so it has its own class loader.

## Making short statements bearable

The first version could not hold 10 statements/s through a move. Each shape's witness check is up to 31 Spark jobs, and the
scheduler's one thread spent most of its time serializing plans. Processor time for one query on tables of about ten rows,
100 runs after 200 to warm up, each with a new parameter value:

| | Look-up by key | Join, group and sort |
| --- | --- | --- |
| Interpreted, through the scheduler | 23.5 ms | 42.5 ms |
| Generated expressions, run in place | 17.9 ms | 40.3 ms |
| Interpreted, run in place (chosen) | 9.6 ms | 27.7 ms |

Generated code holds the parameters' values, so each run compiles its own. What is left is mostly Spark's analyser and optimizer,
which need those values too. Running in place uses Spark's internal task classes, which ties the adapter to Spark 4.1.

## What went wrong

- **The interpreter gave wrong values.** It does not copy a collated string that an aggregate keeps, so `min` of a packed value
  pointed into a reused row. Switching such queries to generated code by a thread's property fixed most cases, but not a recursive
  query. A rule that copies the operand fixed all.
- **Parameters broke correlated subqueries,** with internal errors and once with no rows. The earlier comparison had used
  constants, and so missed it. Binding them before analysis fixed it. The comparison now goes through a whole cluster.
- **A correlated `ORDER BY ... LIMIT` lost its order.** The witness check found this on the first run, and kept the shape on A.
- **The parser's cache had no bound,** and reached about 600 MB after 7,000 distinct statements.
- **A cancelled cross join ran on,** because Spark looks for a cancel only when it scans a row.
- **An inferred filter raised errors.** From `a.id = b.k AND 10 / a.id > 1`, Spark also divided by `b.k`. With the rule off, a join
  would seek its key on one side only, so a wrapper keeps the inferences that cannot fail.

## A disagreement that did not come back

In one comparison, at a load average of about 150, statement 6 of seed 2027 was judged wrong and then agreed when run again.
It is a recursive `UNION`. The test had not kept Spark's first answer, and it counted a timeout as wrong. We suspected a race at start-up.

| Experiment | Statement 6 took | Disagreements |
| --- | --- | --- |
| 20 new clusters, the first 9 statements on 3 threads | 3 to 10 s | None |
| 300 runs among other recursive and failing statements, on 4 threads, with no result cache | About 3.5 s once warm | None |
| 2 new clusters on one core, the first 12 statements | 14 and 16 s | None |
| A new cluster, then two cores shared with 12 busy loops | 29 s | None |
| The same with 36 busy loops | Cancelled at the test's limit of 60 s | Statement 6 alone, with `57014` |

The last row has the first run's symptom, and no experiment gave other rows. So a timeout is the likely cause, but the lost answer
cannot confirm it. The test now prints each first answer, and fails on a timeout under a name of its own.

## The demo on a crowded machine

The demo of [the manual](../../docs/operate/spark.md), on 20 cores that other work kept at a load average of about 150. No figure from a quiet machine exists yet.
It made 21 moves, and checked 1,083 statements with none wrong, lost or unserved, and 15 refusals retried.

| Wait in ms, p50 / p99 | Before, on A | During the moves | After, on Spark |
| --- | --- | --- | --- |
| Short reads | 13 / 35 | 213 / 2,333 | 164 / 1,022 |
| Short writes | 40 / 92 | 3,025 / 32,735 | 454 / 1,410 |
| Dashboards | 40 / 51 | 1,260 / 2,646 | 1,546 / 5,976 |

Each new shape's witness check
is up to 31 runs of each of its queries, and that is what fills the first move, of 90 seconds. A write whose check has taken 8 seconds
gets `40001`; the waits above include the client's retries. On the same machine, 10 statements/s over 10 tables of up to 100,000 rows
and 30 connections was too much: no answer was wrong, but 17 of 2,308 statements went unserved.

## Errors that only Spark raises

Two runs of 10,200 generated statements (seeds 2027 and 2028) had no wrong rows, but 78 and 62 statements met a data error on one side
only. In two of them PostgreSQL defines the order: Spark ran a subquery that a `FILTER` guarded, and failed on the cast of a constant
that no row reached. A statement that worked on A would have failed after its table moved.

| Option | Why, or why not |
| --- | --- |
| Copy the guard into the subquery | Not built. Spark turns the subquery into a join and computes all its groups, so the guard would have to reach each expression in it. It does nothing for constants. |
| Refuse each guarded subquery that may fail | Not built. It would keep on A the many that never do fail. |
| Check each data error on the stand-in | Chosen. It covers every cause, costs nothing until a statement fails, and gives PostgreSQL's wording. The second run reuses the sequence values of the first. |

The reverse, an error that Spark's plan avoids, could be found only by running every statement twice.
