# A query with a function took advisory locks past its limit

Found by a model tester of locks.

**Showed.** `SELECT f(id) FROM t WHERE pg_try_advisory_xact_lock(id) ORDER BY id LIMIT 1` locks every key. PostgreSQL locks one if it goes by the index, and all if it sorts.

**Cause,** by reading. The condition runs below the sort, and a plan with routines is not given to `requireEveryRowWanted`.

**Open,** as `locks-under-limit`. No fix was tried.
