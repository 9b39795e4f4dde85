# A new label, or a domain's new default, failed a running dump

**Showed.** `pg_dump`, or any `REPEATABLE READ` reader, got `40001` at a table of that type, though it held the table's lock.

**Cause.** Each column holds a copy of its type. `SnapshotDefinitions` took any difference in the copy for a changed column.

**Fix.** It first brings the snapshot's copies up to date, where the change leaves their values as they were.

**Still refused.** After `RENAME VALUE`, since a dump's rows would not match its own `CREATE TYPE`. Also a write after a domain has gained a check (`early-refusal`).

**Cost.** None.

**Test.** `cases/types-after-snapshot.txt`.

Found by: a model tester of the operator's tools.
