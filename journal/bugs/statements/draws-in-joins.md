# A volatile condition on one table was tested after the join

Found while testing draws on Spark.

**Showed.** Over ten rows in two groups, `t a JOIN t b USING (v) WHERE nextval('s') = 2 * a.id - 1` drew 50 values and gave one row. PostgreSQL draws 10 and gives five.
Both engines did so, also in a `LEFT JOIN`, in `ON`, and with a stored function. `random() < a.share` sampled pairs, and not rows of `a`.

**Cause.** `JoinBlock` kept every volatile term until the joins were done, and `PlanCutter` did the same for the proxy. PostgreSQL gives a term that reads one table to that table's scan.

**The rule.** Such a term is tested at most once for each row of its table, and only for rows that a look-up reaches.

| Option | Result |
| --- | --- |
| `JoinBlock` gives the term to its table | Built, and taken back. It missed outer joins and stored functions. Joining four rows to 5,000 by key drew 5,000 values, where PostgreSQL draws five. With `pg_try_advisory_lock` that locks the whole table. |
| The join operator tests it between the look-up and the match | Not built. A look-up fetches a row again for each batch, and a join that spills reads a side again, so each needs its own memory of verdicts. Stored functions run in the proxy, which has no look-ups. |
| The cost model chooses between the two | Not built. A wrong guess at a selectivity would lock a whole table. |
| The term stays where it is, and remembers its verdict on each row | It keeps the rule under any plan. Alone, it draws in the order of the join's output, and never for unmatched rows, so the answer above depends on which side is hashed. |
| **Both, chosen from the definitions** | Kept |

**Fix.** `JoinedDraws` rewrites the plan before the kernel, the cutter or the rewriter sees it. The term moves to its table, with the table's other terms, unless a key or an index could serve the join or a limit may stop it.
Otherwise it becomes a `RowVerdict`, which keeps 32 bytes for each tested row. A term without an effect, such as `random()`, always moves, since nobody can count its calls.
The new pieces are `Division.THIRD`, so stored functions follow the rule from cluster version 7 on.

**Wrong guesses.** Row ids were taken to be real everywhere. A query that the proxy runs whole gets zeros, so one advisory lock answered for all rows; it now numbers the rows itself.
Then the conditions that were copied below that numbering included the lock, which is not `VOLATILE` but `SESSION`, and locked 13,000 rows.

**What still follows the planner.** Where a look-up is possible and PostgreSQL reads the whole table instead, it draws for more rows than Turntable, and in another order.
A lateral function runs for each row of all that is written before it, where PostgreSQL's planner may run it before a join. Its rows are then more, though each is tested once.

**Laterals.** At first a term on a lateral that reads the rows before it still waited for all the joins. There are two kinds.

| Kind | PostgreSQL | Fix |
| --- | --- | --- |
| A subquery that only picks rows and computes from them | Makes it an ordinary join, and tests each row of its table once | `PlainLaterals` makes that join, and the rule above applies |
| A function, or a subquery with a limit or a grouping | Tests each row that it makes, before further joins | The term moves into the lateral. If it may not move, the lateral join's rows are numbered for a `RowVerdict`. |

Numbering the lateral's own rows would have been wrong, since those numbers start again for each outer row. The numbering also hides the join from the planner, so the conditions on it are copied below, even those that can fail: one may guard the function's argument.

**Large writes.** This entry once said that a write in chunks tests a row of its `FROM` again in each chunk. It does not: `ChunkedWrite` reads one run of the query. A case with 70,000 rows now holds that.

**Test.** `cases/joined-draws.txt`, and `SparkEngineTest` on real Spark.
