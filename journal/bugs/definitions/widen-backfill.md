# Widening a column made its rows count as written

Found by a model tester of clients.

**Showed.** Under a deferred foreign key, one transaction widened a `varchar`, updated the table and altered it again. It got `55006`. Under a key that is not valid, the update failed on an old orphan.

**Cause.** Every change of a type or of the primary key rewrites the rows, where PostgreSQL may skip that. An update of one's own row then owes a check, as it does there.

**Fix.** The rewrite stays, since indexes and missing values rest on it. The proxy notes that it was a mere copy, and tells the writer its stamp. Rows with that stamp are not the transaction's own.
A writer of an earlier release ignores the stamp, and checks as before.

**Open,** as `widen-backfill`: if the transaction had written to the table before the rewrite, all its rows count as written, since the copy gives them one stamp.

**Test.** `cases/failing-writes.txt`.
