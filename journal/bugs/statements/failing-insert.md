# An insert gave a later row's error before an earlier row's duplicate

Found by a model tester of clients.

**Showed.** `INSERT ... VALUES (1, 1), (2, 0)` gave `23514` for the second row, where PostgreSQL gives `23505` for the first.

**Cause.** The writer tested all rows' checks before it looked at any key.

**Fix.** Once a check has failed, it takes the rows one by one. An update first changes the keys of the rows that come before the bad one, both by key and as they were written. Writes that go to files still test their checks first.

**Open,** as `failing-insert`: serial values are used up for the rows after the bad one, since a writer computes all rows first. No value repeats.

**Failed try.** A writer can already take rows singly, which draws none too many, but needs a commit in the catalog for each. 2,000 rows took 2.5 to 2.9 s that way, against 0.03 to 0.08 s, so loads would not end in time.
Giving the values back would need a new kind of log entry, and could repeat one if it went wrong.

**Cost.** Such a failing insert waits for the keys of its earlier rows, as in PostgreSQL.

**Test.** `cases/failing-writes.txt` and `cases/other-paths.txt`.
