# Spark lost the order of rows (B232)

Found by a model tester of the Spark cluster, in the first two forms below. The others were found while fixing it.

| Showed | Cause | Fix |
| --- | --- | --- |
| A list over a sorted subquery or `unnest` was `bcda` for `abcd`, and a sum of floats differed | From 128 groups on, the hash aggregate merges earlier rows after later ones | Such aggregates group by a stable sort |
| `unnest` under `ORDER BY ... LIMIT` kept other elements | Spark's sorts are not stable | `StableSorts` adds each row's position as a last key |
| A set-returning function or a sorted lateral subquery came backward | They become joins, and Spark drops a lateral subquery's sort | `KeepOrder` keeps that sort, numbers both sides and sorts after the join |
| A list beside `count(DISTINCT x)` was in the order of `x` | Spark groups by `x` first | The calls are computed apart |
| A list or a `LIMIT 1` over `UNION ALL` took the branches in any order | Each was a task | They are one task |

**A failed try.** Computing the calls apart broke `RealSparkTest`: Spark's interpreter does not copy a packed value that it takes from a partial result. `CopyKeptStrings` now keeps those in a struct.

The first form of the fix also made a blocker of an `EXISTS` that reads no column of its own table. The generated statements found that.

**Cost,** not measured: sorts by one key lose the radix sort, and rows whose order is used pass through one task after a join or a union.

**Test.** `large-statements.sql`, in `GeneratedOnSparkTest`. Before the fix, 13 of these gave wrong rows on a cluster. In a node five did, and a drift report kept most of the others off B.
