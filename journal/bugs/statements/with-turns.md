# Some writes in one WITH take no turns

This file has two known issues, `with-turns` and `kept-draws`.

**Cause.** PostgreSQL makes each row of a write in `WITH` when its reader asks for it. Here a write runs whole, unless it [takes turns](draws-by-step.md).

**What differs.** In this table, a write inserts three rows and its reader three more, with one sequence for both. It gives the reader's values.

| The reader | PostgreSQL 15.20 | Turntable |
| --- | --- | --- |
| Sorts or groups | 4, 5, 6 | The same |
| Has an inner or a left join on a key | 4, 5, 6 by hash or merge, and 2, 4, 6 by a nested loop | 4, 5, 6, which is one of its plans |
| Has `row_number() OVER ()` | 2, 4, 6 | The same, since a window that needs no sort was given turns |
| Joins one row, with no condition | 2, 4, 6, as only a nested loop can do it | 4, 5, 6 |
| Calls `currval` of another sequence, or has a locking subquery | 2, 4, 6 | 4, 5, 6 |
| Stands beside a later update of the first write's table | 2, 4, 6 | 4, 5, 6 |

The triggers of two writes that share no sequence fire in the order a1, b1, a2, b2 there, and a1, a2, b1, b2 here. These differences are `with-turns`.

If the reader fails at the third of nine rows, the write has used three values there, and nine here. That is `kept-draws`.

**The try.** The commit "Try turns for every write in WITH that draws or fires triggers" gave turns to all these statements. It made the join, `currval`, the triggers and the failed reader answer as PostgreSQL does. It was taken back for two reasons.

It made ordinary statements far slower. These are three runs each on engine A, of a write of 500 rows that another copies, on three busy cores:

| The writes have | Whole | By turns |
| --- | --- | --- |
| A serial column in the first | 37 to 78 ms | 2.7 to 3.4 s |
| A row trigger each | 141 to 298 ms | 1.6 to 1.7 s |

It also gave wrong rows. The locking subquery, which is a step of its own, gave null in place of its value. The later update changed the rows that the first write had just inserted, since a write by turns does not pass on the keys that it has touched.

**What is left to try.** Turns could be given to just the join and `currval`. The join needs a rule that tells it from one whose condition is in `WHERE`, which must stay fast. `currval` must still be refused where its step does not run in the proxy.
For `kept-draws`, the reader's bad row could be [counted back](../../decisions/giving-values-back.md) to the write's. The proxy knows only the last value that the write drew, and others may have drawn between its batches, so a count alone would give out their values again.

**Test.** The `open` cases in `cases/draws.txt` and `cases/failing-writes.txt`.
