# A snapshot outlived the failure of its transaction

Found by a developer.

**Showed.** `SET TRANSACTION SNAPSHOT` succeeded until the exporter's `ROLLBACK`. PostgreSQL gives `55000`.

**Cause.** The failed transaction still showed its start time, which the snapshot's signature rests on.

**Fix.** As in PostgreSQL's `pg_stat_activity`, an error outside all savepoints clears that time.

**Test.** `ExportedSnapshotsTest.anErrorEndsTheSnapshotUnlessASavepointCatchesIt`.
