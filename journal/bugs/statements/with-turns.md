# Some writes in one WITH took no turns

**Cause.** PostgreSQL makes each row of a write in `WITH` when its reader asks for it. Here a write ran whole, unless it shared a sequence with a plain reader and so [took turns](draws-by-step.md).

**How it showed.** A write inserts three rows and its reader three more, with one sequence for both. PostgreSQL 15.20 gives the reader 2, 4, 6, and Turntable gave 4, 5, 6, under a join with no key, beside `currval` or a locking subquery,
and beside a later update of the first table. The triggers of two writes fired a1, a2, b1, b2, and not a1, b1, a2, b2. A trigger or a function that read the other table, or drew from its sequence, saw all its rows at once.

**A failed try.** The commit "Try turns for every write in WITH that draws or fires triggers" made 500 rows with a plain serial column take 2.7 to 3.4 s, against 37 to 78 ms.
It also gave wrong rows, for two reasons. A lock's probe read the rows of a step that had been put off, found none, and so the lock was skipped. And a write by turns did not pass on the keys that it had touched.

**Fix.**

| Form | Rule |
| --- | --- |
| Joins | An input that no equality ties to another cannot be hashed or sorted (`NestedLoops`). In the proxy it becomes one side of a lateral join, which reads nothing ahead. |
| `currval`, `lastval` | Once a statement takes turns, a step that has them runs in the proxy, and gets the value of the moment. Two forms that were refused are now answered. |
| Locks | No probe runs. The lock is taken when its reader first asks, or at its place if a later step writes its table. |
| A table written twice | A write by turns passes on each key as it goes. |
| Stored code | The binder gives turns to any step with triggers or a volatile routine. The proxy, which knows the triggers, drops them again if none could tell (`StepOrder`). |

**Cost.** Rows that take turns cost about 3 ms each, and two writes with a history trigger each now do: in the failed try, 500 such rows took 1.6 s against 0.2.
A trigger that only stamps its row, the `AFTER` triggers of a single write, and sequences that are not shared cost nothing.

**Left to the plan.** Under a join by key PostgreSQL gives 4, 5, 6 by hash or merge and 2, 4, 6 by a nested loop. Turntable gives the first.

**Test.** `cases/draws.txt`, whose five `open` cases failed before.
