# A failing insert looks past its first bad row

Found by a model tester of clients.

**Open,** as `failing-insert`. Nothing has been tried.

**Shows.** A later row's `23514` comes in place of an earlier row's `23505`. Serial values are used up for the rows after the bad one. No value repeats, and nothing is stored.

**Cause.** A writer computes all rows, then checks them all, and only then looks at keys.

**Test.** `cases/failing-writes.txt`.
