# A key's action needed no EXECUTE, and a partition's ran as the table's owner (B189)

**Showed.** `ON DELETE SET DEFAULT` called a revoked function. A partition's trigger ran as the owner of the whole table.

**Cause.** Only sequences were checked for an action, and its role was taken from the stored table.

**Fix.** The owner needs `EXECUTE` on all that the action calls. It is the owner of whichever table or partition was given the key.

**Cost.** None. At first the right to a check's function was needed even if the action changed no row. Now every write asks at its first row, as in PostgreSQL.

**Test.** `cases/owners-code.txt`.

Found by: a model tester of rights in routines.
