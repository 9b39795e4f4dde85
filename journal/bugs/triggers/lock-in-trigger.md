# A write whose trigger locked its table skipped a row with a new key

B172. Found by a model tester of stored code.

**Showed.** `UPDATE 2` for three rows.

**Cause.** With the table to itself it followed no row, though its snapshot was older than that lock.

**Fix.** Rows that were found before the lock are locked and followed as in a shared table.

**Cost.** None.

**Test.** `cases/triggered-writes.txt`.
