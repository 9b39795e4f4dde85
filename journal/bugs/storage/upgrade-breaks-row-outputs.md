# The upgrade broke stored queries over a function with a row among its outputs

Found by: a model tester of upgrades.

**Showed.** A function's `RETURN (SELECT ... FROM f())` from fd38b102 got `42P10`, and a dump with such a view did not restore.

**Cause.** That release spread the row into columns. The stored tree keeps them, but its text listed them after the bare call, which now has one column for the row.

**Fix.** The text has a subquery that spreads the row.

**Not covered,** by reading. Such a call beside others in `ROWS FROM`, or with a list of column definitions.

**Test.** `StoredOutputsTest`, on a backup that fd38b102 wrote. It failed before.
