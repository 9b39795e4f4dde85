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
So this is done only where it shows: the query has effects or calls routines, and either the select list has a second call or its reader may stop or has effects.

**Readers that stop.** At first a lone call under `LIMIT` ran to its end, and drew values that PostgreSQL does not. Pausing every lone call would cost each row a round trip.
The binder cannot see an outer `LIMIT`, an `EXISTS` or a client's cursor, so it only marks the call. `RowsByTurns.whereNoticed` pauses it once the whole plan is known. In `FROM`, PostgreSQL too runs it to its end.

A reader that stopped also left the cursor open until the transaction ended. `pg_cursors` showed it, `DROP TABLE` got `55006`, and a subquery in a loop reached the limit of 1,000 cursors.
The query that reads a cursor now takes it over, and closes it when its run ends. Such a cursor is not listed, and outlasts a savepoint that its reader outlasts.

Its test also showed that the record of a call that had ended, beside a longer one, was `(,)` and not NULL. `SetFunctions.endingInNull` mends that, for built-in functions too.

**Test.** `cases/small-statements.txt` and `cases/repeated-set-functions.txt`.
