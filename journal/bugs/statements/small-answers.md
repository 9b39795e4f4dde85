# Five small answers differed

Found by a model tester of statements, and the fourth while testing a fix.

| Showed | Cause | Fix |
| --- | --- | --- |
| `pg_get_keywords()` had one column of five | `CatalogFunctions` listed only the words | `Keywords` describes each |
| `'{1.5}' IN (ARRAY[1], ARRAY[1.5])` was true, where PostgreSQL gives `22P02` | All were converted to one type, and PostgreSQL compares arrays pair by pair | So does the binder. A stored definition in which that fails keeps its one type. |
| After `UPDATE ...; IF EXISTS (SELECT ...) THEN`, `ROW_COUNT` was the update's | PostgreSQL runs any expression but the simplest as a query, and counts its row | `SqlRunner` counts it. A call in one piece gets a step that sets the count, but only if its body reads it. |
| `SELECT two(), two()` over a SQL function that draws twice gave (1, 3) and (2, 4) | PostgreSQL runs such a function a row at a time | See below |
| `SELECT generate_series(1, count(*)) ... GROUP BY 1` got `XX000`, for `42803` | The check did not look into the arguments of a set-returning key | It does, for windows too |

**Rows by turns.** One call that ran all the functions in step was the first idea. It would have missed `SELECT two(), nextval('s')`, so it was not built.
Instead the function's last query stays open as a cursor, and `RowsByTurns` asks each call for a row when the kernel asks for one. A cursor that draws takes a round trip for each row.
So this is done only where it shows: the query has effects or calls routines, and the select list has a second volatile call. A reader that stops early leaves the cursor open until the transaction ends.
A lone call under `LIMIT` still runs to its end, as the manual says of set-returning functions.

Its test also showed that the record of a call that had ended, beside a longer one, was `(,)` and not NULL. `SetFunctions.endingInNull` mends that, for built-in functions too.

**Test.** `cases/small-statements.txt` and `cases/repeated-set-functions.txt`.
