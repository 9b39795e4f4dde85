# Real Spark drew from a sequence for other rows than PostgreSQL, or in another order

Found by a model tester of the move. The plain `UPDATE` was found while fixing it.

**Showed.** `WHERE nextval('s') > 0 ORDER BY id LIMIT 1` drew for every row. `UPDATE t SET n = nextval('s') RETURNING nextval('s')` drew all the stored values first, where PostgreSQL draws by turns. So did one whose join meets a row twice.

**Cause.** Spark computes each query whole, and neither stops for a reader nor takes turns with the next query.

**Fix.** `Inexact` makes a blocker of a draw in a condition or under a `LIMIT`, and of a write whose queries draw from the same sequence.

**Cost.** Those statements need engine A, also where Spark happened to draw rightly.

**Test.** `SparkEngineTest.whatSparkWouldDrawOtherwiseRunsOnEngineA`.
