# A correlated `TABLESAMPLE` was drawn again for each outer row (B309)

Found by a model tester who read other systems' bug reports.

**Showed.** `EXISTS` over a sample of merchants gave half the payments of every merchant, where PostgreSQL gives all the payments of half of them.

**Cause.** A sample is a filter on `random()`, which ran whenever its subquery did.

**Fix.** In a subquery, a lateral item or a recursive term, the binder makes the sample a shared table, which is computed once. Elsewhere it still streams. A hash of the row's id and a seed would need no memory, but a view or a partition shows no id.

**Cost.** Such a sample is kept for the length of its statement, and no key of the table serves a lookup in it.

**Test.** `cases/dashboards.txt`.
