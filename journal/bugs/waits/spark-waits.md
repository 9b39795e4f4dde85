# A job waits over 10 seconds for a lost part of the Spark cluster

Found by the model that listed the promises. It is open in part, as `spark-waits`.

**Showed.** A job waited a minute for a frozen batch node. It waits 30 seconds for a frozen executor, and a minute if there is none.

**Fix, in part.** Under `auto`, a job now gives up on the batch node after five to eight seconds, and runs on its engine node.

**Cost.** Such a job loses its work, and the cluster, where it used to outlast a restart.

**Open.** The other waits are as they were, and no shorter one was tried. `aLostDriverCostsOnlyTime` expects a job under `on` to outlast a kill and a start of the batch node, which can take over 10 seconds.
Spark also has one time limit for a frozen executor and for one that collects garbage.

**Test.** `SparkClusterTest.underAutoAJobSoonGivesUpOnAFrozenBatchNode`, which failed before, and the expected failure `aJobWaitsTenSecondsAtMost`.
