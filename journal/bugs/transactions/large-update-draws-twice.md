# A large update drew its sequence values twice

Found by a model tester of the core.

**Showed.** `UPDATE t SET n = nextval(...)` of 3,000 rows gave 1025 to 4024, where `n` is unique. With a low `MAXVALUE` it fails with a false `2200H`. A joined update also draws twice for each row that it revisits.

**Cause,** by reading. `BulkDraft` learns that keys change only from rows that it has computed, and `SnapshotPath` then starts over. `Patches.recheck` runs the whole select list to find what a row was joined to.

**Open.** Keeping every update that draws off the bulk path was considered, and not tried: such backfills would then lock their rows throughout. The engine should rather learn from the plan whether a key can change. `cases/drafted-writes.txt` shows it, as `serial-gaps`.
