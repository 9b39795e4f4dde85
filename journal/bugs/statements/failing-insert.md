# An insert gave a later row's error before an earlier row's duplicate

Found by a model tester of clients.

**Showed.** `INSERT ... VALUES (1, 1), (2, 0)` gave `23514` for the second row, where PostgreSQL gives `23505` for the first.

**Cause.** The writer tested all rows' checks before it looked at any key.

**Fix.** Once a check has failed, it takes the rows one by one. An update first changes the keys of the rows that come before the bad one, both by key and as they were written.
A large update looks for changed keys before it tests a batch's checks, and then takes that same way. A large insert takes the batch that failed row by row, and then sorts the rows before the bad one, which may have a duplicate among themselves.
The sorter keeps the duplicate with the least id, and no longer the first in the order of keys. A row that cannot be computed also waits for the errors of earlier ones.

Serial values were also used up for the rows after the bad one. They are now [given back](../../decisions/giving-values-back.md).

**Cost.** Such a failing insert waits for the keys of its earlier rows, as in PostgreSQL.

**Test.** `cases/failing-writes.txt` and `cases/other-paths.txt`.
