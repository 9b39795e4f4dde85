# A conflict of collations is not found in just the same statements

**Showed.** With one column in `C` and one in `POSIX`, a few statements were answered that PostgreSQL fails with `42P22`: grouping by a subquery's column that is made of
both, an index on such an expression, and `IN` over a subquery. Both collations sort by bytes, so no answer had a wrong value.

**Cause.** PostgreSQL fails inside each comparison. Here no comparison needs a collation, so the binder must foresee which ones would run.

**Fix.** Each text's collation is [derived](collate-clause-lost.md) as in PostgreSQL. A group's key or a subquery's value that has none fails at its first row, and such an index is refused.
Failing on the grouping had been tried and undone, since the check of a unique index's keys groups too. That check now states its collation.
`min`, `max`, `least` and `greatest` count their values, and fail only on several. A recursive query that starts in a named collation must keep it.

**Open (`mixed-collations`).** A recursive query that starts in the default collation may gain another, where PostgreSQL gives `42P21`. The catalogs' texts have the default here and `C` there,
so that check would refuse good queries on them. In a statement with volatile or session calls, `max` and the like may still fail on one value, as counting would repeat the calls.

**Test.** `cases/collations.txt`.

Found by: a developer, with random statements and PostgreSQL's regression scripts.
