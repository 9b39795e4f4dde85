# Widening a column makes its rows count as written

Found by a model tester of clients.

**Open,** as `widen-backfill`. Nothing has been tried.

**Shows.** Under a deferred foreign key, one transaction widens a `varchar`, updates the table and alters it again. It gets `55006`.

**Cause.** Every change of type rewrites the rows, where PostgreSQL skips that for a wider type. An update of one's own row then owes a check, as it does there.

**Test.** `cases/failing-writes.txt`.
