# A large update drew its sequence values twice

Found by a model tester of the core.

**Showed.** `UPDATE t SET n = nextval(...)` of 3,000 rows gave 1025 to 4024, where `n` is unique. With a low `MAXVALUE` it fails with a false `2200H`. A joined update also draws twice for each row that it revisits.

**Cause,** by reading. `BulkDraft` learns that keys change only from rows that it has computed, and `SnapshotPath` then starts over. `Patches.recheck` runs the whole select list to find what a row was joined to.

**Fix.** An `UPDATE` or `DELETE` that draws for each row is kept off the bulk path.

**Cost.** Such a write goes in chunks, and so locks its rows as it applies them, as in PostgreSQL, where it used to lock them only at its end.

**Test.** The first case of `cases/drafted-writes.txt`.
