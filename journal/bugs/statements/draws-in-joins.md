# A volatile condition on one table is tested after the join (open)

Found while testing draws on Spark.

**Showed.** Over ten rows in two groups, `t a JOIN t b USING (v) WHERE nextval('s') = 2 * a.id - 1` draws 50 values and gives one row. PostgreSQL draws 10 and gives five.
Both engines do so, also in a `LEFT JOIN`, in `ON`, and with a stored function.

**Cause.** `JoinBlock` keeps every volatile term until the joins are done. PostgreSQL gives a term that reads one table to that table's scan.

**Tried.** `JoinBlock` gave such a term to its table. That mended the inner joins with `nextval`, but not outer joins or stored functions.
It also ended look-ups by key: joining four rows to a table of 5,000 then drew 5,000 values, where PostgreSQL draws five and Turntable had drawn four. With `pg_try_advisory_lock` that would lock the whole table, so it was taken back.
A fix must test the term after the look-up and before the match. Even then the count follows each planner's choice of join.

**Test.** The open case in `cases/draws.txt`.
