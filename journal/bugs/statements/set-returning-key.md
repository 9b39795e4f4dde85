# A set-returning key that held a subquery doubled the rows

Found by a model tester of clients.

**Showed.** `SELECT unnest(ARRAY(SELECT ...)), count(*) ... GROUP BY unnest(ARRAY(SELECT ...))` gave each group once for each element.

**Cause.** Calls were matched by their bound arguments, and two bindings of a subquery are never equal. The select list's call ran again after the grouping.

**Fix.** Calls that hold subqueries are matched by their spelling, or else by their plans and aliases (`Copies`), so `t.id` and `id` are alike. So are other keys with subqueries.

A model tester of that fix found two outer `WITH` queries taken for one. Only those defined inside the subqueries are now paired.

If such a call is only a part of an item, PostgreSQL 15 runs it again after the grouping. [`KeyCalls` does so too](grouping-key-forms.md#the-second-fix-key-synonyms).

**Test.** `cases/grouping-keys.txt`.
