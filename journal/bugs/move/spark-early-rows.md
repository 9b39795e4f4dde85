# On real Spark, stored code did not get the rows from before a bad one

Found by a model tester of the move.

**Showed.** `SELECT INTO` failed on a later row, and a `RETURN QUERY` whose error was caught gave no rows. Also, `"char"` bytes above 127 sorted wrongly, which the witness check reported.

**Cause.** Spark computes a result whole, and after a data error only the error was passed on. A `"char"` was packed as its escape.

**Fix.** The stand-in runs anyway, to confirm the error. Its rows now come first. A `"char"` is packed as its byte.

**Cost.** Those rows are the stand-in's and not Spark's.

A read on a Spark cluster gives those rows too. The batch node sends them before its error, and the engine node passes on both.

**Draws.** A query that had drawn gave no rows before its error, on either engine. A first try gave the check Spark's own values in turn, and failed, since the kernel lost a whole batch of draws to the error.
The kernel now replays such a batch, the stand-in takes Spark's values row by row, and those that are left are [given back](../../decisions/giving-values-back.md).

**Test.** `storedCodeGetsTheRowsFromBeforeABadOne` in `SparkEngineTest` and `SparkClusterTest`, `SparkEngineTest.singleBytesCompareAsOnEngineA`, `PackerTest`.
