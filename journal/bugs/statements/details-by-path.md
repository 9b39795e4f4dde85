# Small differences that only some paths have (in part open)

Found by the replay of the cases.

**Fixed.** `pg_stat_user_tables` lacked an uncommitted table, which has no head yet. `pg_prepared_statements` showed one statement of a string, and a time of its own. It now has the request's time, and its whole text up to 1,024 characters. `conkey` is NULL for a check of no column.

**Open.** These remain.

| Difference | Cause |
| --- | --- |
| `pg_relation_size` is zero for an uncommitted table | It reads the committed head |
| A [deferred `SET DEFAULT`](deferred-set-default.md) from over 100 parents can give `23503` before its check | They are not taken in turn |
| `PG_CONTEXT` leaves out a function's schema | A call knows only its bare name |
| An access list is sent in binary, where PostgreSQL fails | It is a `text[]` here |
| A `MERGE` with a trigger keeps a weaker lock on a row that it no longer deletes | One piece locks the rows of all its branches |
| With a trigger, an upsert that leaves the partition which it names gets `23514` for `0A000` | Only a move within the named table counts as one |
| With a trigger, an unread column of a sorted subquery does not fail | The subquery is not saved, so the planner drops the column |
| `suppress_redundant_updates_trigger` skips a row that PostgreSQL rewrites | There an earlier PL/pgSQL trigger clears the generated column, so the rows differ |

**Cost.** None.

**Test.** `cases/other-paths.txt`, with the open case. `replays-left-out.txt` names the replay of each.
