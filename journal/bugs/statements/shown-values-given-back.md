# A sequence value that a client had seen was given back

**How it showed.** `RETURN QUERY INSERT ... RETURNING nextval('s')` failed at its fourth row, under a handler. The client got 1, 2 and 3, and the next value was 2.
And an insert of `random()` values failed a check, after which the sequence gave a value up to 36 below the one in the error's detail.

**Cause.** Both came from [giving values back](../../decisions/giving-values-back.md). The bad row's mark was taken when it was computed, and the `RETURNING` of the rows before it drew later, when they were written.
In the second, the run that finds how far PostgreSQL would have drawn failed at another row, and any error counted.

**Fix.** Once rows that may be shown are written, the session's `DrawLog` never goes back past what was drawn for them. A second run counts only if its error has the same message and detail.

That alone would have left a gap for every table with a random UUID, since that is in the detail. So an insert now notes its bad row, and needs no second run if it draws once for each row.

Any other statement kept all its values if its second run failed differently, until that run was [given the same random values](../../decisions/retracing-steps.md).

**Wrong guess.** A loop that draws between the rows of its own query seemed able to have those values given back, since the query puts back by count. Its test passed, as such a query draws row by row.

**Test.** `cases/failing-writes.txt`.

Found by: a model tester of failing statements, and a reading of the code.
