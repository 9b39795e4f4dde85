# Real Spark ignores a role's memory limit

Known from the documentation. It is open, as `spark-memory-limit`.

**Showed.** A list of 300,000 hashes is answered under a limit of 1 MB.

**Cause.** Spark shares its memory among tasks, and has no limit for one query.

**Not tried.** Running such sessions on the built-in engine would keep the limit, but would serve answers that no witness check has covered.

**Test.** `SparkClusterTest.aJobKeepsToItsSessionsMemoryLimit`, an expected failure.
