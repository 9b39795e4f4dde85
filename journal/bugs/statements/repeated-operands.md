# Calls ran more or less often than in PostgreSQL

Other forms of B166, B167 and B173. Found by model testers, and by counting calls beside PostgreSQL.

**Showed.** `CASE`, `NULLIF` and row comparisons took an advisory lock twice. A locking read ran its subqueries twice. `SELECT INTO` over a write, `ORDER BY` a key with `LIMIT`, and `FOR` loops called or locked for every row. A stable default drew one id for all rows.

**Cause.** The binder copied operands, and rows were made before they were asked for.

**Fix.** `Once`, `CallOrder` and `StableResults`. Copies of a subquery share a slot, and a loop over locks or effects has a cursor. [More forms](repeated-calls.md) were fixed later.

**Cost.** A loop that locks makes a round trip for each fetch; 5,000 rows took 8 to 20 s. A select list with a stable call of constants goes row by row.

**Test.** `cases/counted-calls.txt`, `cases/routine-rows.txt`.
