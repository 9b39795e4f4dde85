# A write computed rows of a joined subquery that it had ruled out

**Showed.** `UPDATE t SET cents = share FROM (SELECT DISTINCT id, cents AS own, 100 / cents AS share FROM u) s WHERE s.id = t.id AND own > 0` divided by zero. So did sorted, grouped, windowed and `UNION` subqueries,
and one with `nextval` drew for every row, so the write stored other numbers than PostgreSQL.

**Cause.** Such a subquery is [saved](bug-saved-select-list.md) as a query of its own, which knew nothing of the write's conditions. And in any query, a condition that may fail, such as a regular expression, did not pass a `DISTINCT` or a `UNION`.

**Fix.** `SourceConditions` gives the saved query the terms on its own columns, and the values that equalities imply for them. The planner moves them inward as in a `SELECT`.
A term that may fail now passes a `DISTINCT` or a `UNION` if all terms beside it do. As in PostgreSQL, it can then meet a row that an inner join would have dropped.

**Failed try.** Leaving out the columns that the write does not read hid an error that PostgreSQL raises: an `UPDATE` keeps each joined row whole.

**Test.** `cases/guarded-sources.txt`.

Found by: a developer, with the generated statements.
