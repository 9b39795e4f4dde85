# A fault in a check counted as drift (part of B237)

Found by model testers of the engines and of the Spark cluster, and by reading beside [B147](../waits/first-run-on-spark.md).

**Showed.** A worker's failing disk, or a refused S3 key, quarantined a sound statement.

**Cause.** A witness round took any error for its answer. Samples went by a list of faults, which lacked the newer class 58.

**Fix.** Both go by one list of the classes that are answers, so a new kind of error is a fault. A fault ends a witness check with no verdict. There `0A000` and `XX000` are still compared, since another try would give them again.

**Test.** `TrialTest`, which failed before. The samples' half has no test of its own.

**As a blocker.** A minute without executors during a first run barred that shape from the cluster until the batch node restarted. Any failure without a SQLSTATE counted as a limit of the engine.
Now only the kinds in `Answer.isBug` and `SparkErrors.isLimit` do. Under `auto`, a fault in the cluster's check or job sends the statement to its engine node.
`WitnessServiceTest` and `SparkClusterTest.aWorkersFailingDiskIsNeitherDriftNorABlocker` failed before.
