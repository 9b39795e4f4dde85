# Small differences in stored code

B181. Found by model testers of stored code and of applications.

**Showed.** `RETURNING currval()` under a trigger, a cursor over `EXECUTE`, `PG_CONTEXT`, nested objects in `jsonb_to_record`, `use_variable`, `date()` beside an overload, a view's unused column, and `CONSTANT` in `CALL` and `OPEN`.

**Cause.** Each had its own.

**Fix.** All of those follow PostgreSQL. So does `RETURN QUERY`, which dropped the rows of a read from before a caught error.

Under a handler, the proxy now computes the changes of such a write (`Division.IN_PROXY`), and halves a lot that fails to find the row (`FailingRow`). A locking read halves its locks.

A writer that picked the rows of a locking subquery computed their values too, and gave none if one failed. It now computes none. A lot whose key was waited for in vain is now halved too, with no further wait.

**Cost.** A `RETURNING` that reads a sequence or a setting under triggers goes row by row. A write in `RETURN QUERY` under a handler takes two more round trips for each 2,000 rows.

**Test.** `cases/routine-rows.txt`, `cases/triggered-writes.txt`, `cases/rows-before-failure.txt`.
