# A stable function took a snapshot of its own

B169. Found by a model tester of stored code.

**Showed.** Two arguments of a `CALL` read either side of a transfer, and a trigger's `WHEN` saw its statement's rows.

**Cause.** Neither was given its caller's snapshot.

**Fix.** Both are. Cursors, `EXECUTE`'s arguments and a routine's statements that name no table are still open.

**Cost.** None.

**Test.** `cases/routine-values.txt`.
