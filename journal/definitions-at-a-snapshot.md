# A snapshot and later definitions

**Problem.** Under `REPEATABLE READ`, statements were bound to the newest definitions and read old rows. `12.00` came back as another
number after a change of type, and a table that had been rebuilt and swapped in came back empty, from `pg_dump` too. PostgreSQL avoids this
by making schema changes wait for readers; here readers take no locks.

| Option | Why not, or why |
| --- | --- |
| Bind to the snapshot's definitions | `SELECT *` would silently lack a column that PostgreSQL shows, and a dropped table's log is gone anyway |
| `40001` whenever the table's definition has changed | A `GRANT`, a comment or an added column would fail every dump under way |
| Bind to the newest, and compare what the statement uses with the snapshot's | Chosen. It costs one comparison of positions unless some definition has changed |

Comparing types alone was not enough. A rewrite drops a column's missing value, a new unique key lets the planner assume what old rows
break, and renaming two schemas changes what a name means without touching either table.
