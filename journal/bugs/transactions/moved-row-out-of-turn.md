# Sessions that locked rows in one order deadlocked when a key changed

Found by a model tester of the core, as `40P01` among overlapping updates of keys.

**Showed.** PostgreSQL deadlocks on such updates too, as it meets rows in no fixed order. But two runs of `SELECT ... ORDER BY id FOR UPDATE` deadlocked only here, after another had changed 10 to 11. `SKIP LOCKED` also took rows that a waiting update should have had.

**Cause.** A statement followed the rows that had left their keys only after it had locked all the others.

**Fix.** It follows each in its turn (`MovedRows`). Four clients that moved overlapping ranges of 6 or 200 rows got 99 deadlocks in 1,594 statements before, and 3 in 1,068 after. A move can change the order itself, as in PostgreSQL.

**Cost.** It reads the table's new history whenever a row has moved since it last did, and not once.

**Test.** Two cases of `cases/key-waits.txt`, which both failed before.
