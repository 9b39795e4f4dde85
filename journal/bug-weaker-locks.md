# Some statements took no lock (B34, P52)

**Showed.** `ANALYZE`, `VACUUM`, a read of a sequence as a table, and a read outside a transaction went on beside `ACCESS EXCLUSIVE`.

**Cause.** The first two change nothing here, and a sequence's row is read by a function.

**Fix.** `ANALYZE` and `VACUUM` lock the tables that they name, one at a time outside a transaction block, and `SKIP_LOCKED` works. A transaction that reads a sequence holds off its `DROP` and its renaming.

**Cost.** A few round trips for each table or sequence.

**Test.** `cases/lock-modes.txt`.

**Open: a read by itself takes no lock.** That is by design, for three reasons.

- The released manual says that such a read never waits, and programs may rely on it: they read a table during its migration.
- It would need five round trips for two, and the table's writer. It could use neither the result cache nor another node when that writer is frozen.
- It has one snapshot and writes nothing, so it sees what it would have seen just before the locker came. Only the missing wait tells them apart.

A read that must wait can be put in a transaction block. `ANALYZE` or `VACUUM` of all tables locks none, as that would open a writer for each of 40,000 tables to do nothing.
The open case is in `cases/relation-locks.txt`.

**Open: a holder's `NOWAIT` passes those that wait for it,** where PostgreSQL gives `55P03`. No holder conflicts with the lock that it gets. The writer could test the queue, but the proxy
does not ask it for a mode that an earlier one covers, so both would have to change. That was not tried. The tester of the fixes found it, and its case is in `cases/lock-modes.txt`.

Found by: the checker of the promises.
