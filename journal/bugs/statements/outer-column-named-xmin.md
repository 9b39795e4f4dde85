# An outer column named like a system column was refused

From B151's fix. Found by a model tester of the fixes.

**Showed.** `xmin` or `cmax` got `0A000` in a subquery over a function or `pg_tables`.

**Cause.** Both counted as having system columns.

**Fix.** A function's rows and the catalog's views have none.

**Cost.** None.

**Test.** `cases/outer-system-names.txt`.
