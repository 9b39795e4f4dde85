# Real Spark ignored a role's memory limit

Known from the documentation.

**Showed.** A list of 300,000 hashes was answered under a limit of 1 MB.

**Cause.** The rows that the pack collects were counted only against the whole heap.

**Fix.** They count against the session's limit too, and give `53200`, which makes no blocker. They are what cannot spill there.
Spark's own sorts and joins have no limit for one query. They spill within a fixed pool, of which each task is sure of its share, so they fail nobody.

**Cost.** A collected row counts four times its size, so a limited role can be refused on Spark where the built-in engine would spill. On a cluster the limit is for each task.

**Test.** `SparkClusterTest.aJobKeepsToItsSessionsMemoryLimit`.
