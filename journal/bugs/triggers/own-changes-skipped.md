# A write skipped or overwrote a row that its own routine had changed

B165. Found by a model tester of stored code.

**Showed.** An entry committed while its balance update, in the same statement, answered `UPDATE 0`. A function in a second test, a check or `DO UPDATE` had its write undone. PostgreSQL gives `27000`.

**Cause.** A write watched for such changes only inside its own step, and not while it locked its last lot, checked a row or computed `DO UPDATE`.

**Fix.** The statement's snapshot notes which tables its routines have written. Both kinds of write lock through `PiecedWrite.forEachLocked`, and test the row again after all code that runs for it.

**Cost.** A later step gives `27000` also for a row that another session has just deleted, if a routine of the statement has written that table.

**Test.** `cases/waiting-rows.txt`.
