# Spark's adaptive plans may drop a LIMIT

Suspected by a model developer from reading. It was not repeated here.

**Cause.** Between a job's stages, Spark can take a guessed number of rows for an upper bound, and remove a limit that then seems needless. Spark's own report is SPARK-57956.

**Tried.** About 40 queries on a cluster, with `OFFSET` or a top-N below joins, groups and lists. None gave a wrong answer. An `OFFSET` without `ORDER BY` skipped other rows than on engine A, as SQL allows.

**Precaution.** The two adaptive rules that use this bound are turned off. No test fails without that.
