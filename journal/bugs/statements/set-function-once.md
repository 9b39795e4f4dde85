# Two equal calls of a volatile set-returning function ran once

Found by a model tester of the previous fixes.

**Showed.** `SELECT charge(), charge()` inserted one row, where PostgreSQL inserts two. Different calls started from the last.

**Cause.** The binder shared all equal calls. PostgreSQL does so only if some call is inside another expression. The calls are put side by side with joins, which read their right sides first.

**Fix.** If each call is a whole item, a volatile one that repeats another is bound again. An earlier call is the right side of its join with a volatile one.

A model tester of that fix found that it hid the repeats from `GROUP BY` and `ORDER BY`. They are now bound again after those clauses are.
That repair at first left out every query with `GROUP BY`, so `SELECT two(), two() FROM t GROUP BY id` made one call. Another model tester found it. Now only the calls in keys stay shared.

**No bug.** The same tester saw `ROLLBACK AND CHAIN` keep the modes of `BEGIN` after an error. PostgreSQL's manual says that it does, though 15 forgets them.

**Test.** `cases/repeated-set-functions.txt`.
