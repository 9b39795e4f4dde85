# A schema change ran a table's checks as its caller (B188)

**Showed.** An administrator's `ATTACH`, `DETACH` or change of a primary key called the functions in another role's checks. PostgreSQL calls none.

**Cause.** These write the rows anew, by a generated insert.

**Fix.** That insert is bound without the table's checks, but for those of a column whose type changes. So is one that computes a new column, which had still run them all as its caller. A first fix ran them as the table's owner.

**Cost.** None.

**Test.** `cases/owners-code.txt`.

Found by: the model developer who fixed that bug's first form.
