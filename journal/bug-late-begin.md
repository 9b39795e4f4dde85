# A BEGIN that failed left a failed block

**How it showed.** After `SELECT 1; BEGIN ISOLATION LEVEL REPEATABLE READ` in one message, every statement got `25P02` until a `ROLLBACK`. PostgreSQL gives the same error, and is then idle.

**Cause.** The block was opened before its modes were checked.

**Fix.** The modes come first. It costs nothing.

**Test.** `cases/begin.txt`.

Found by: a developer, with random messages of the protocol.
