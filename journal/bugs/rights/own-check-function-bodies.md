# A function's own `SET check_function_bodies = off` was ignored

Found by a model tester of the fixes.

**Showed.** `CREATE FUNCTION` with that clause still failed on a missing table.

**Cause.** The setting was read only before the function's clauses were applied.

**Fix.** It is read again under them, as in PostgreSQL.

**Cost.** None.

**Test.** `cases/definers.txt`.
