# A schema change ran a table's checks as its caller (B188)

**Showed.** An administrator's `ATTACH`, `DETACH` or change of a primary key called the functions in another role's checks. PostgreSQL calls none.

**Cause.** These write the rows anew, by a generated insert.

**Fix.** That insert runs as the table's owner, confined as a refresh is. A rewrite that computes a column still runs every check as its caller (`rewrite-runs-checks`).

**Cost.** The functions are still called, and the owner needs `EXECUTE` on them.

**Test.** `cases/owners-code.txt`.

Found by: the model developer who fixed that bug's first form.
