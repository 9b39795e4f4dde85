# A locking subquery ran although the statement never got to it

**Showed.** `coalesce(v, (SELECT ... FOR UPDATE NOWAIT))` failed with `55P03` for a row whose `v` was set. Without `NOWAIT` it waited, and kept a lock that PostgreSQL never takes.

**Cause.** Each locking subquery is a [step](../../decisions/locking-subqueries.md) that runs before its reader.

| Option | Verdict |
| --- | --- |
| Run the reader, and have it fail when it first wants the rows | Not built. It needs an engine that computes subqueries lazily, which Spark does not, and it runs writes twice. |
| Refuse a lock under any condition | Not built. `coalesce` of two claims is a common way to write priorities. |
| Derive from the plan the condition under which the rows are wanted (`Demand`), and ask that first | Chosen. It costs one read, and nothing if the condition is plainly true. |

A write tests a changed row again, and may then take the other branch. A skipped lock must not look empty there, so reading it fails, and the steps run again with all their locks.

**A wrong first try.** The condition was derived from all of a write's queries. The one that tests changed rows again has no snapshot to go by, so a `MERGE` always took its lock.

**Test.** The last two cases of `cases/nested-locks.txt`.
