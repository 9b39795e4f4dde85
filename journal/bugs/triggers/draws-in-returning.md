# A write with a trigger or a function drew for all rows before any answer

Found by the replay of the cases with a trigger and with a check.

**Showed.** `INSERT ... SELECT nextval(s) ... RETURNING nextval(s)` gave 1 and 4 where PostgreSQL gives 1 and 2.

**Cause.** The proxy computed `RETURNING` at the end.

**Fix.** With `nextval` in `RETURNING` the write goes row by row. **Still open** (`draws-by-path`): the order of draws in `DO UPDATE` beside a check's function, in a sorted subquery of such a write, and between a cursor's condition and its columns. No value is given twice.

**Cost.** A round trip for each row of such a write.

**Test.** `cases/other-paths.txt`.
