# Two compatible changes of a table with an enum get `40001`

Found by a model tester of schema changes. Open, under `rename-beside-definition`. No fix was tried.

**Shows.** Of two open `CREATE INDEX`, or a `COMMENT` and a `GRANT`, the later commit is refused if the table has an enum or a domain. So are `ALTER INDEX RENAME` beside a column's rename, and a function or comment of a composite type beside its rename. PostgreSQL commits both.

**Cause.** Not traced. Both may replace the table's claim on its type.

**Test.** An open case in `cases/definitions-side-by-side.txt`, for the two indexes.
