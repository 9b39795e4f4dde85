# Samples did not see what keyed writes and pieces really did

Found by a model tester of the move.

**Showed.** B computed the fee of 3,420 new payments wrongly, and of 3,240 calls of a stored function. A minute of samples raised no report.

**Cause.** A write by key has no read point, so its sample got one that was up to 8 s old and lacked the row. A piece's later step was repeated with nulls for the values that its writer passes on.
Both engines then found no row, which counted as agreement. Samples also lacked a transaction's own changes and its first snapshot, and cached answers were never offered.

**Fix.** Each runner says where its rows are to be found (`RowsRead`). A writer keeps one run a second of each keyed write and step, with its values and the rows that it read (`RecentRuns`), and the sampler fetches that.
A step that has not run is no sample. A transaction gives its tables as the statement saw them, and the cache offers its answers.

**Cost.** A writer reads the clock and one slot for each keyed write and step, and keeps about 16 MB at most. A sample of such a run takes a request, a read point and two comparisons, which the budget pays for.
Changes of over 64 KiB in a transaction are still not seen.

**Test.** `SampledPathsTest`, which does not compile until a new shortcut has its jobs.
