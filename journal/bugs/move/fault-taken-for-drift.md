# A fault in a check counted as drift (part of B237)

Found by model testers of the engines and of the Spark cluster, and by reading beside [B147](../waits/first-run-on-spark.md).

**Showed.** A worker's failing disk, or a refused S3 key, quarantined a sound statement.

**Cause.** A witness round took any error for its answer. Samples went by a list of faults, which lacked the newer class 58.

**Fix.** Both go by one list of the classes that are answers, so a new kind of error is a fault. A fault ends a witness check with no verdict. There `0A000` and `XX000` are still compared, since another try would give them again.

**Test.** `TrialTest`, which failed before. The samples' half has no test of its own.

**Still open,** with no test: a minute without executors during a first run still bars that shape from the cluster until the batch node restarts.
