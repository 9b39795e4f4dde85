# On the Spark cluster, a look-up for each row did not finish

Found by a model tester of Spark.

**Showed.** A scalar subquery by key over 420,000 rows passed 45 s. One node takes 0.4 s.

**Cause.** Spark's single-row join has no sorted form, so it becomes a nested loop once its inner side looks too large to broadcast.

**Fix.** `HashedLookUps` asks for a hash join: a shuffled one on a cluster, and a bounded broadcast on one node.

**Cost.** A task holds its share of the inner side in memory.

**Test.** `SparkClusterTest.eachRowCanLookAnotherUp`, which was cancelled after two minutes before.
