# A statement that was bound to fail waited first, or the reverse (B34)

**Showed.** Under `REPEATABLE READ`, an update of a row that had changed since the snapshot waited for the row's present holder, and `SKIP LOCKED` passed over it. PostgreSQL gives `40001` at once.
`DROP TABLE` gave `2BP01` for a view that another was dropping, where PostgreSQL waits and succeeds. So did a statement that [named a new column](bug-behind-schema-change.md).

**Cause.** The writer locked a key before it looked at the row. A drop counted its dependents before it locked them.

**Fix.** If the key is taken, the writer looks first. It still waits for a `FOR KEY SHARE` that is older than the change, as PostgreSQL does. A drop locks first.

**Left.** Of two errors that both apply, such as `55006` and a deadlock, either may come.

**Test.** `cases/relation-locks.txt`, `cases/definition-locks.txt`.
