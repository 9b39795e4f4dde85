# Some statements took no lock

**Showed.** `ANALYZE`, `VACUUM`, a read of a sequence as a table, and a read outside a transaction went on beside `ACCESS EXCLUSIVE`.

**Cause.** The first two change nothing here, and a sequence's row is read by a function.

**Fix.** `ANALYZE` and `VACUUM` lock their tables, one at a time outside a transaction block, and `SKIP_LOCKED` works. If they name none, they first ask the engines which tables have any lock, and wait only for those.
In a block, `ANALYZE` has to hold them all. It does so as a reader would, so no later statement has to confirm them. A transaction that reads a sequence holds off its `DROP` and its renaming.

**Cost.** A few round trips for each table or sequence, or one to each engine node.

**Test.** `cases/lock-modes.txt`.

**A read by itself went on waiting for nothing,** until [readers kept their locks in the proxy](../../decisions/readers-locks.md). That was by design, for three reasons.

- The released manual says that such a read never waits, and programs may rely on it: they read a table during its migration.
- It would need five round trips for two, and the table's writer. It could use neither the result cache nor another node when that writer is frozen.
- It has one snapshot and writes nothing, so it sees what it would have seen just before the locker came. Only the missing wait tells them apart.

It was tried. With the lock that a read in a transaction takes, the read waited as in PostgreSQL, and one client's repeated read by key took 5.8 ms for 0.6, with all nodes on three cores.
A way that asks no one was considered and not built: a holder of `ACCESS EXCLUSIVE` would commit a mark that read points carry. Each schema change would then commit twice, a mark would outlive a proxy that dies,
and reads would wait where the released manual says that they do not.

The marks were built after all. The case is in `cases/relation-locks.txt`.

**A holder's `NOWAIT` passed those that wait for it,** where PostgreSQL 15 gives `55P03` unless the holder has that very mode. The writer now tests the queue. The proxy did not ask it for a mode
that a stronger lock covers, so it notes each mode that a statement stands for (`ModesTaken`), and asks about any other. The referee of the interleavings has lost its excuse for this.
The tester of the fixes found it, and its cases are in `cases/lock-modes.txt`.

Found by: the checker of the promises.
