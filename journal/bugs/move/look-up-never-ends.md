# On the Spark cluster, a look-up for each row did not finish

Found by a model tester of Spark.

**Showed.** A scalar subquery by key over 420,000 rows passed 45 s. One node takes 0.4 s.

**Cause,** a guess. Spark's single-row join has no sorted form, so it becomes a nested loop.

**Open,** with no test. No fix was tried.
