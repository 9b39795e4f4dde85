# REINDEX took no lock

**Showed.** It passed an open writer, and held none off.

**Cause.** It has no work to do here, so it only checked its names.

**Fix.** It takes PostgreSQL's lock on the table: `SHARE`, or `SHARE UPDATE EXCLUSIVE` with `CONCURRENTLY`.

**Cost.** Writers queue behind one that waits, as in PostgreSQL.

**Left.** Indexes have no locks of their own, so readers pass it, and `CONCURRENTLY` does not wait for open transactions to end.

**Test.** `cases/reindex.txt`.

Found by: the review that made the list of known bugs.
