# After a crash and up, Spark jobs are refused at first

Found by a model tester of the fixes to the cluster.

**Open.** Nothing has been tried, and it has no test.

**Shows.** With `turntable.batch = on`, jobs get `40001` for 14 s after `up` has returned.

**Cause,** by reading. A start counts as unplanned if the last process crashed, and jobs now wait only 8 s for an unplanned one.
