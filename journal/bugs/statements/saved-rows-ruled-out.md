# A write computed rows of a joined subquery that it had ruled out

**Showed.** `UPDATE t SET cents = share FROM (SELECT DISTINCT id, cents AS own, 100 / cents AS share FROM u) s WHERE s.id = t.id AND own > 0` divided by zero. So did sorted, grouped, windowed and `UNION` subqueries,
and one with `nextval` drew for every row, so the write stored other numbers than PostgreSQL.

**Cause.** Such a subquery is [saved](saved-select-list.md) as a query of its own, which knew nothing of the write's conditions.

**Fix.** `SourceConditions` gives the saved query the terms on its own columns, and the values that equalities imply for them. The planner moves them inward as in a `SELECT`.
A term that may fail is left out if it could then run before its guard, or before a join of the subquery.

**Failed try.** Leaving out the columns that the write does not read hid an error that PostgreSQL raises: an `UPDATE` keeps each joined row whole.

**Guards from outside.** A term that may itself fail, such as a regular expression, did not pass a `DISTINCT`, `GROUP BY` or `UNION`, and so could not guard their select lists.
It now passes them and stops above their `FROM` (`NodePlanner.planGuarded`). It does so only if all the other terms can too, and something below may fail. It is then computed for each row, not each group.
Of 2,646 combined statements, those that fail only here fell from 195 to 63, with no new one. Those that differ in any way fell from 782 to 668, though 48 that shared PostgreSQL's error no longer do.

**Failed tries.** Letting it sink as other terms do made it fail on rows that the subquery's joins drop. Keeping the written order put `code::int > 0` before the `n > 1` that had guarded it.

**Other forms.** A guard also passes `HAVING`, the keys of `DISTINCT ON`, `INTERSECT` and an inner `LATERAL` join. So, as in PostgreSQL, a term on an aggregate no longer guards a term on the group's keys.

**Test.** `cases/guarded-sources.txt`.

Found by: a developer, with the generated statements.
