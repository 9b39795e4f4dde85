# Small differences that only some paths have

Found by the replay of the cases.

**Fixed.** `pg_stat_user_tables` lacked an uncommitted table, which has no head yet. `pg_prepared_statements` showed one statement of a string, and a time of its own. It now has the request's time, and its whole text up to 1,024 characters. `conkey` is NULL for a check of no column.
A context names the schema of a function that is not on the search path. `suppress_redundant_updates_trigger` lets a row with a generated value pass after a PL/pgSQL trigger, which in PostgreSQL clears that value.
A [deferred `SET DEFAULT`](deferred-set-default.md) takes any number of parents.

An upsert with a stable function in a check, and a subquery in `DO UPDATE`, had come to go row by row: 4,000 rows took 4 to 8 s, for 0.25 s on fd38b102. Its replays ran out of time. It goes in lots again.

| Difference | Cause | Fix |
| --- | --- | --- |
| `pg_relation_size` was zero for an uncommitted table | It read the committed head | It adds the rows that the transaction has inserted, and starts from none after a `TRUNCATE` |
| An access list was sent in binary, where PostgreSQL fails | It is a `text[]` here | Clients are told `aclitem[]`, and get `42883` for its binary form (`AccessLists`). A type of its own would have reached stored views and dumps. |
| A `MERGE` with a trigger kept a weaker lock on a row that it no longer deleted | One piece locks the rows of all its branches | The request names the rows to lock `FOR UPDATE` |
| With a trigger, an unread column of a sorted subquery did not fail | Only a writer saved the subquery, and so computed the column by chance | Most forms differed without a trigger too. The binder now gives such a column a reader (`UnreadColumns`). |

`CallingWrite` stays beside `TriggeredWrite`. They send different pieces, which engines of a4f7e0ac must still agree on, and none of these differences lay between the two. They now share one driver (`ChangeSink`).

**Cost.** An unread column that can fail is computed, as in PostgreSQL.

**Test.** `cases/other-paths.txt`, and the replays of the cases that showed them.
