# On real Spark, stored code did not get the rows from before a bad one

Found by a model tester of the move.

**Showed.** `SELECT INTO` failed on a later row, and a `RETURN QUERY` whose error was caught gave no rows. Also, `"char"` bytes above 127 sorted wrongly, which the witness check reported.

**Cause.** Spark computes a result whole, and after a data error only the error was passed on. A `"char"` was packed as its escape.

**Fix.** The stand-in runs anyway, to confirm the error. Its rows now come first. A `"char"` is packed as its byte.

**Cost.** Those rows are the stand-in's and not Spark's.

A read on a Spark cluster gives those rows too. The batch node sends them before its error, and the engine node passes on both.

**Open,** as `drawn-rows-before-error`. A query that has drawn gives no rows before its error, since the check must not draw again.
Giving the check Spark's own values in turn was tried, and failed: the kernel draws for a whole batch and then loses that batch to the error. Engine A gave no rows for the same function either, and drew one value too many.

**Test.** `storedCodeGetsTheRowsFromBeforeABadOne` in `SparkEngineTest` and `SparkClusterTest`, `SparkEngineTest.singleBytesCompareAsOnEngineA`, `PackerTest`.
