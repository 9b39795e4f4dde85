# A statement missed the names that its functions had made

Found by a model tester of stored code.

**Showed.** `to_regclass(make('t'))` was NULL, and a dropped table was still found. `SELECT make(n) FROM names WHERE to_regclass(n) IS NULL` made a table twice.

**Cause.** Look-ups used the definitions from the statement's start, for a batch of rows at a time.

**Fix.** Once a routine has changed the schema they use the transaction's own, and the `to_reg` functions go row by row. System views stay as they were at the start.

**Test.** `cases/rows-reached.txt`.
