# An exception handler undid the rows of the statement that called it

**Showed.** `INSERT INTO t SELECT f(i)` reported three rows and stored one. `f` read `t` inside a block whose handler ran.

**Cause.** A write that calls routines holds its rows back, and sends them when a routine's statement looks at the table. That happened
after the block's savepoint, so the rollback took them along. The handler could also swallow their unique violation.

**Fix.** Every open write sends what it holds before a block takes its savepoint.

**Test.** `cases/routine-calls.txt`.

Found by: reading that code while planning row triggers.
