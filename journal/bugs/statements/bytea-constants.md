# Equal `bytea` constants never matched

Found by a model tester of statements.

**Showed.** `SELECT coalesce(h, '') FROM t GROUP BY coalesce(h, '')` got `42803`, and `DISTINCT` and `ON CONFLICT` got `42P10`. Under `ROLLUP`, subtotals showed a value for NULL. Comparing the select lists of `EXISTS` had added one more form.

**Cause.** `Expr.Constant` had a record's own `equals`, which compares arrays of bytes by identity.

**Fix.** It compares their contents, also inside an array.

**Test.** "equal bytea constants are one key" in `cases/grouping-keys.txt`, whose seven statements failed before.
