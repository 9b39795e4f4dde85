# A volatile condition on one table is tested after the join (open)

Found while testing draws on Spark.

**Showed.** Over ten rows in two groups, `t a JOIN t b USING (v) WHERE nextval('s') = 2 * a.id - 1` draws 50 values and gives one row. PostgreSQL draws 10 and gives five.
Both engines do so, also in a `LEFT JOIN`, in `ON`, and with a stored function.

**Cause.** `JoinBlock` keeps every volatile term until the joins are done. PostgreSQL gives a term that reads one table to that table's scan.

**Test.** The open case in `cases/draws.txt`.
