# Fetching one row of a locking query locked them all (B28)

**Seen.** A worker took one row of `FOR UPDATE SKIP LOCKED` through a cursor or a row limit, and other workers saw an empty queue.

**Cause.** The statement ran whole at `DECLARE` or at the first Execute.

**Fix.** If there are more rows than the client asks for, the writer only drafts them. `LockingCursor` keeps the draft and its snapshot, and each fetch locks the next rows. A fetch now takes a round trip to the writer.

Under `LIMIT`, a first version drew replacements from rows that the transaction had added since; the cursor now keeps its parts as they were.

**Left.** A query with `OFFSET`, one that locks several tables, and one with over 32 MB of rows still lock all at once. Volatile calls are made for rows that are never fetched.

**Test.** `cases/locking-cursors.txt` and `QueueTest.aWorkerThatAsksForOneRowLocksOnlyThat`.

**An independent try.** A view, a flip, an undone savepoint, a wait in `FETCH` and `REPEATABLE READ` held.
