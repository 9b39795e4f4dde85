# Locking subqueries run as steps

Only one form worked: an `UPDATE` or `DELETE` joined by its primary key to a locking subquery on the same table. Eight of River's 51 queries
and pg-boss's fetch had others. They rank the locked rows, add a condition, or read the table again afterwards.

| Option | Outcome |
| --- | --- |
| Teach the writer more forms | Not built. Each form needs its own second test, and a subquery on another table has another writer. |
| Move each locking query into `WITH`, and run it as a step of the statement | Chosen. It reuses `SELECT FOR UPDATE` and the steps of writes in `WITH`, and costs one more request. |

The old form stays, since it is one request. The binder tries it first.

Two things came up on the way:

- A step saw the changes of earlier steps, so a query after a write of its table was refused. River does that in its delete queries.
  Queries now run on a view of the statement's first snapshot, which stable functions already had.
- After the move, the subquery was the statement's only `WITH` query, so the old form claimed it again and refused it.

A step locks every row that it gives, whereas PostgreSQL locks rows as they are asked for. `EXISTS` therefore gets a `LIMIT 1`,
and a cursor or an outer `LIMIT` without `ORDER BY` is refused.

Tests against PostgreSQL then found three wrong answers:

- A subquery that read an outer column was recognised only by its failing to bind after the move. But the name could then mean a function's
  parameter or a whole row. The first binding now checks that the subquery has no outer column.
- Steps ran in the order of the text, and a lock passes over the rows written before it. They now run in the order in which the plan reads them.
  A lock that only `RETURNING` reads would run between two rows, and is refused.
- A lock or a write saw the rows that a function in an earlier step had written. Refusing every volatile function there would also stop those that
  only make ids. So the statement is refused only once such a function does write a table that a later step reads.
