# An upsert that set a key column to its old value did not wait for children

**Seen.** `ON CONFLICT (id) DO UPDATE SET email = excluded.email`, with `email` unique and unchanged, passed a transaction that had inserted a child of the row. PostgreSQL waits. No row was wrong.

**Cause.** PostgreSQL locks the row before it computes the update, so it goes by the columns that are set. The writer went by their values, as for a plain `UPDATE`.

**Fix.** The binder gives the lock's strength. A write in chunks waits for that lock, but keeps only the one that its files stand for, or it would need memory for each row.

**Cost.** Such upserts wait, and are waited for, as in PostgreSQL.

**Test.** The first case of `cases/conflict-locks.txt`.

Found by: a developer, with random writes of two sessions against PostgreSQL.
