# Some statements did not wait for the column that they named

Found by the replay of the cases prepared, in a function and through a cursor.

**Showed.** `PREPARE`, `DECLARE`, `CREATE TABLE AS` and a function's statement got `42703` while the column was being added. A function that read a sequence as a table took no lock on it.

**Cause.** Only a client's plain statement took its locks before it gave up. A routine ran a query of no table by itself.

**Fix.** They all bind through `Planning.onceLocked`, as does `EXPLAIN`. The routine takes the lock first.

**Cost.** A statement that fails to bind is bound once more.

**Test.** `cases/other-paths.txt`.
