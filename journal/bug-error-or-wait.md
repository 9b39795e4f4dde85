# A statement that was bound to fail waited first, or the reverse (B34)

**Showed.** Under `REPEATABLE READ`, an update of a row that had changed since the snapshot waited for the row's present holder, and `SKIP LOCKED` passed over it. PostgreSQL gives `40001` at once.
`DROP TABLE` gave `2BP01` for a view that another was dropping, where PostgreSQL waits and succeeds. So did a statement that [named a new column](bug-behind-schema-change.md).

**Cause.** The writer locked a key before it looked at the row. A drop counted its dependents before it locked them.

**Fix.** If the key is taken, the writer looks first. It still waits for a `FOR KEY SHARE` that is older than the change, as PostgreSQL does. A drop locks first.

**Open.** Of the eight generated scripts that once differed, six now agree. The fix above was meant to settle 32779 too, and does not: a change of a unique value first locks its row as a plain update, so it
gets `40001` before PostgreSQL's wait for a `FOR KEY SHARE`. In 68071, `CREATE INDEX` under the session's own cursor gives `55006` before it asks for the lock that would deadlock. Both fail on either server.

**Test.** `cases/relation-locks.txt`, `cases/definition-locks.txt`.
