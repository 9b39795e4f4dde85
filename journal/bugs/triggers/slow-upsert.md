# An upsert with a function and a subquery went row by row

From B168's fix. Found by a model tester of the fixes.

**Showed.** 20,000 rows took over 10 s, against under 1.5.

**Cause.** The proxy computed `DO UPDATE` for one row at a time, with three round trips each.

**Fix.** It goes in lots, unless it sets a key or has triggers. 20,000 rows took 1.5 to 2 s on a busy machine.

**Cost.** A correlated subquery reads its table once for each lot: 9.5 s with one of 400,000 rows.

**Test.** `cases/triggered-writes.txt`.
