# On real Spark, stored code did not get the rows from before a bad one

Found by a model tester of the move.

**Showed.** `SELECT INTO` failed on a later row, and a `RETURN QUERY` whose error was caught gave no rows. Also, `"char"` bytes above 127 sorted wrongly, which the witness check reported.

**Cause.** Spark computes a result whole, and after a data error only the error was passed on. A `"char"` was packed as its escape.

**Fix.** The stand-in runs anyway, to confirm the error. Its rows now come first. A `"char"` is packed as its byte.

**Cost.** Those rows are the stand-in's and not Spark's.

**Open,** as `spark-draws-more`. Spark computes a condition with `nextval` for rows that a `LIMIT` never reaches. Making that a blocker would keep such statements off B for the sake of gaps in a sequence, and was not tried.
A query that has drawn still gives no rows before its error, since the check must not draw again. Nor does a job on a Spark cluster.

**Test.** `SparkEngineTest.storedCodeGetsTheRowsFromBeforeABadOne` and `singleBytesCompareAsOnEngineA`, `PackerTest`.
