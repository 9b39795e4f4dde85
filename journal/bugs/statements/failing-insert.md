# An insert gave a later row's error before an earlier row's duplicate

Found by a model tester of clients.

**Showed.** `INSERT ... VALUES (1, 1), (2, 0)` gave `23514` for the second row, where PostgreSQL gives `23505` for the first.

**Cause.** The writer tested all rows' checks before it looked at any key.

**Fix.** Once a check has failed, it takes the rows one by one. An update first changes the keys of the rows that come before the bad one, both by key and as they were written. Writes that go to files still test their checks first.

**Open,** as `failing-insert`: serial values are used up for the rows after the bad one, since a writer computes all rows first. No value repeats.

**Cost.** Such a failing insert waits for the keys of its earlier rows, as in PostgreSQL.

**Test.** `cases/failing-writes.txt` and `cases/other-paths.txt`.
