# A set-returning key that held a subquery doubled the rows

Found by a model tester of clients.

**Showed.** `SELECT unnest(ARRAY(SELECT ...)), count(*) ... GROUP BY unnest(ARRAY(SELECT ...))` gave each group once for each element.

**Cause.** Calls were matched by their bound arguments, and two bindings of a subquery are never equal. The select list's call ran again after the grouping.

**Fix.** Calls that hold subqueries are matched by their spelling.

**Open,** under `key-synonyms`: copies that are spelled differently, as with `t.id` and `id`, still count as two.

**Test.** `cases/grouping-keys.txt`.
