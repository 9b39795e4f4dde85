# A conflict of collations is not found in just the same statements

**Showed.** With one column in `C` and one in `POSIX`, a few statements were answered that PostgreSQL fails with `42P22`: grouping by a subquery's column that is made of
both, an index on such an expression, and `IN` over a subquery. Both collations sort by bytes, so no answer had a wrong value.

**Cause.** PostgreSQL fails inside each comparison. Here no comparison needs a collation, so the binder must foresee which ones would run.

**Fix.** Each text's collation is [derived](collate-clause-lost.md) as in PostgreSQL. A group's key or a subquery's value that has none fails at its first row, and such an index is refused.
Failing on the grouping had been tried and undone, since the check of a unique index's keys groups too. That check now states its collation.
`min`, `max`, `least` and `greatest` count their values, and fail only on several. A recursive query that starts in a named collation must keep it.

**Left open at first.** A recursive query that started in the default collation could gain another, where PostgreSQL gives `42P21`. And beside a volatile call `max` and the like failed on one value, as counting would have repeated the call.

**Second fix.** Counting is gone. Without a collation the binder calls `pg_only_value` or `pg_only_row`, which read each value once and fail on the second.
The recursive check now holds for the default too. Turned on by itself it refused 8 good queries of 16 over the catalogs, because their first terms were not derived as `C`: values of the type `name`, a function's column in `FROM`, and `ARRAY(SELECT ...)`.
Those, the fields of rows and ordered-set aggregates are now derived. So a new view can have `C` where an older one of the same text stored the default. `CREATE OR REPLACE VIEW` therefore also accepts what the old query derives today.

**Test.** `cases/collations.txt`.

Found by: a developer, with random statements and PostgreSQL's regression scripts.
