# Small differences that only some paths have (in part open)

Found by the replay of the cases.

**Fixed.** `pg_stat_user_tables` lacked an uncommitted table, which has no head yet. `pg_prepared_statements` showed one statement of a string, and a time of its own. It now has the request's time, and its whole text up to 1,024 characters. `conkey` is NULL for a check of no column.
A context names the schema of a function that is not on the search path. `suppress_redundant_updates_trigger` lets a row with a generated value pass after a PL/pgSQL trigger, which in PostgreSQL clears that value.
A [deferred `SET DEFAULT`](deferred-set-default.md) takes any number of parents.

An upsert with a stable function in a check, and a subquery in `DO UPDATE`, had come to go row by row: 4,000 rows took 4 to 8 s, for 0.25 s on fd38b102. Its replays ran out of time. It goes in lots again.

**Open.** These remain.

| Difference | Cause |
| --- | --- |
| `pg_relation_size` is zero for an uncommitted table | It reads the committed head |
| An access list is sent in binary, where PostgreSQL fails | It is a `text[]` here |
| A `MERGE` with a trigger keeps a weaker lock on a row that it no longer deletes | One piece locks the rows of all its branches |
| With a trigger, an unread column of a sorted subquery does not fail | The subquery is not saved, so the planner drops the column |

**Cost.** None.

**Test.** `cases/other-paths.txt`, with the open case. `replays-left-out.txt` names the replay of each.
