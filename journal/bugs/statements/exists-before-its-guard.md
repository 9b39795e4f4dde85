# An `EXISTS` on the outer row ran before its guard

Found by a model tester of the fixes.

**Showed.** `o.code ~ '^[0-9]+$' AND NOT EXISTS (... o.code::int)` in a subquery gave `22P02`.

**Cause.** The planner tested such an `EXISTS` once, before the subquery's rows, and left the guard among the terms of each row.

**Fix.** It stays behind an earlier term on the outer row that may fail.

**Cost.** Such a subquery reads its rows even if the `EXISTS` rules them all out.

**Test.** `cases/guarded-sources.txt`.
