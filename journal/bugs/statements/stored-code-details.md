# Small differences in stored code

B181. Found by model testers of stored code and of applications.

**Showed.** `RETURNING currval()` under a trigger, a cursor over `EXECUTE`, `PG_CONTEXT`, nested objects in `jsonb_to_record`, `use_variable`, `date()` beside an overload, a view's unused column, and `CONSTANT` in `CALL` and `OPEN`.

**Cause.** Each had its own.

**Fix.** All of those follow PostgreSQL. So does `RETURN QUERY`, which dropped the rows of a read from before a caught error. Those of a write or a locking read are still dropped, as `stored-code-details`; no fix was tried.

**Cost.** A `RETURNING` that reads a sequence or a setting under triggers goes row by row.

**Test.** `cases/routine-rows.txt`, `cases/triggered-writes.txt`.
