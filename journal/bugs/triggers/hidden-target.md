# A trigger's rows went to a new table of the same name

Found by a model tester of pieces. It proved to be a [difference](../../../docs/sql/differences.md), and no code changed.

**Showed.** After a trigger had written to `log`, its session made a temporary `log`. The next rows went there, while PostgreSQL 15.20 kept writing to the old table.

**What PostgreSQL does.** Nine forms ran three times each, and were then hidden in five ways. The table says what the next run used.

| The name is in | A session's first temporary table, a new schema, or a new path | A later temporary table, or one in a schema that was on the path |
| --- | --- | --- |
| A trigger, a PL/pgSQL statement, its `nextval('s')`, or a prepared statement | New | **Old** |
| `EXECUTE`, or the text of a SQL function that reads or writes | New | New |
| `BEGIN ATOMIC`, or a function whose own path has `pg_temp` last | Old | Old |

Turntable agreed in all but the marked cell, 37 of the 45. That cell is a cached plan, which a new table does not invalidate.
The same statements use the new table after an `ANALYZE` of the old one, which autovacuum runs unasked, or after another session has made any schema. So PostgreSQL can give either answer to that session.

A variable's `%ROWTYPE` or `%TYPE` lasts longer. It is kept with the compiled function, even through `DISCARD PLANS`, until anyone alters the function.
If that type was a temporary table's and the table is dropped, PostgreSQL's next call gets `XX000`. Turntable always answers as a new session would.

**Turned down.** Each session could remember what its names meant. Plans are shared here, and there is no autovacuum to imitate, so that would only pick the other of two possible answers.

**Test.** `cases/shadowed-names.txt` has the defined forms, and the others once another session has made PostgreSQL drop its plans.
