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
A write that runs in chunks tests a row of its `FROM` once in each chunk that reaches it. A term on a lateral subquery that reads the rows before it is tested after the joins.

**Test.** `cases/joined-draws.txt`, and `SparkEngineTest` on real Spark.
