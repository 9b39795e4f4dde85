# A lock passed a running read that was outside a transaction

**Showed.** While `SELECT pg_sleep(1) FROM t` ran outside a transaction, `LOCK t NOWAIT` succeeded. PostgreSQL gives `55P03`.

**Cause.** Such a read took no lock unless it had effects. It ended on its snapshot, so only the wait was missing.

**Failed try.** Locking for every read as in a block made each a transaction, and `EarlyReadsTest` failed for a read by key beside writes to other rows.

**Fix.** Just before it runs, the read keeps readers' locks in its proxy, under an owner that has no part in running it (`TransactionState.loneRead`). If the statement comes to need a transaction, as for a function's query, that owner becomes it.
So it never waits for a locker that waits for it.

**Cost.** No message, but a few allocations and two updates of shared maps for each read; this was not measured. As in PostgreSQL, a long read now holds up a schema change, and all who queue behind that.

**Test.** `LoneReadTest`, whose first test was an expected failure.

Found by: the review that made the list of known bugs.
