# A lock passes a running read that is outside a transaction (open)

**Shows.** While `SELECT pg_sleep(1) FROM t` runs outside a transaction, `LOCK t NOWAIT` succeeds. PostgreSQL gives `55P03`.

**Cause.** Such a read takes no lock unless it has effects (`Planning.locksToRead`). It ends on its snapshot, so all rows are as if it had ended before the locker came. Only the wait is missing.

**Failed try.** Locking for every read gave the wait. But each read then became a transaction, and `EarlyReadsTest` failed for a read by key beside writes to other rows. It was undone.
A fix needs a reader's lock that needs no transaction.

**Test.** `LoneReadTest`.

Found by: the review that made the list of known bugs.
