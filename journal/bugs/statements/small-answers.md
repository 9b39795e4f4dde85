# Five small answers differ (open)

Found by a model tester of statements, and the fourth while testing a fix. None has had an attempt.

| Showed | Cause |
| --- | --- |
| `pg_get_keywords()` has one column of five, so a condition on `catcode` gets `42703` | `CatalogFunctions` lists only the words |
| `'{1.5}' IN (ARRAY[1], ARRAY[1.5])` is true, where PostgreSQL gives `22P02`. A domain over an array is accepted too, where it gives `42883`. | `ComparisonBinder.list` converts all to one type, and PostgreSQL compares arrays pair by pair |
| After `UPDATE ...; IF EXISTS (SELECT ...) THEN`, `ROW_COUNT` is the update's, and in PostgreSQL 1 | PostgreSQL runs such a condition as a query, and counts its row |
| `SELECT two(), two()` over a SQL function that draws twice gives (1, 3) and (2, 4), and in PostgreSQL (1, 2) and (3, 4) | PostgreSQL runs such a function a row at a time. Here it returns all its rows at once. |
| `SELECT generate_series(1, count(*)) ... GROUP BY 1` gets `XX000`, and in PostgreSQL `42803` | `Groups` does not look into the arguments of a set-returning key |

**Test.** The open cases in `cases/small-statements.txt`.
