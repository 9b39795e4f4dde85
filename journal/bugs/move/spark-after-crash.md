# Spark jobs were refused after `up` had returned

Found by a model tester of the fixes to the cluster, after a crash. CI then refused c83e3110 for it, after a first `up` on busy cores.

**Showed.** With `turntable.batch = on`, a job got `40001`: "it has no executor". After a crash that lasted 14 s. Beside 30 busy loops on five cores it hit the first job of a new cluster.

**Cause.** The commands returned when the nodes served, and an executor is launched only after that. Jobs bridged the gap by waiting, but not after a crash, and otherwise for 60 s.
Those were counted from before the driver's own start, which took 53 s beside the loops.

Reading the code showed more of the kind:

- Spark's limit of 7 silent seconds ran from when an executor registered, which is well before its first heartbeat. It also ran during a pause of the batch node.
- An executor that registered cut the jobs' wait from 60 s to 7 s.
- After 60 s the driver registered anew, which ended an executor that was still starting.
- In a restart, nothing told the waiting nodes of the plan between the old process's end and the new one's first message.

**Fix.** `up`, `node start` and `restart` ask the batch node until the executors take tasks. `restart` announces the plan itself for all that time. The 60 s begin once the driver runs.
`Attendance` drops silent executors in Spark's place. It gives one that is starting three minutes, and does not count the batch node's own pauses.

**Cost.** Those commands take longer by an executor's start. The batch node serves a new call, `batch.staffed`; a command waits 15 s for one of an earlier release.

**Test.** `SparkClusterTest.aJobRunsAsSoonAsUpHasReturnedAfterACrash`, `SparkWaitsTest` and `AttendanceTest`.
`SparkWaitsTest` asserts the real ten seconds, so CI now runs it on the quiet cores. It took in `aJobWaitsTenSecondsAtMost`, with the same limit.
