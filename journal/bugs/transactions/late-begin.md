# A BEGIN that failed left a failed block

**How it showed.** After `SELECT 1; BEGIN ISOLATION LEVEL REPEATABLE READ` in one message, every statement got `25P02` until a `ROLLBACK`. PostgreSQL gives the same error, and is then idle.

**Cause.** The block was opened before its modes were checked.

**Fix.** A mode that comes too late opens no block. It costs nothing.

**Test.** `cases/begin.txt`.

**A try by a tester** broke the first fix, which opened no block after any refusal. Behind a refused `BEGIN ISOLATION LEVEL SERIALIZABLE`, a script's statements then committed one by one.
Such a `BEGIN` leaves a failed block again. Today only a lack of memory refuses one, which `LoginTest` brings about.

Found by: a developer, with random messages of the protocol.
