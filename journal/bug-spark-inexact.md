# Real Spark ran volatile calls another number of times, and grouped -0 as 0 (B73)

**How it showed.** `UPDATE t SET x = (SELECT gen_random_uuid() WHERE ...)` stored one value in all rows. `GROUP BY` gave `0` for a stored `-0`.

**Cause.** Spark inlines, merges and prunes subqueries and windows whatever they call, and normalises float keys by a rule that cannot be turned off.

**Fix.** `spark.engine.Inexact` makes blockers of those forms, from the stand-in's plan of the text. They run on A. A volatile `WITH` query with several readers stays allowed, since Spark computes it once. The cost is that a cluster on real Spark needs A for any grouping by a float.

**Test.** `RealSparkTest.whatSparkWouldAnswerOtherwiseMakesABlocker`. It was not run on the old code.

**Independent try.** None yet.
