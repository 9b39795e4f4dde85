# A job waited over 10 seconds for a lost part of the Spark cluster

Found by the model that listed the promises.

**Showed.** A job waited a minute for a lost batch node, 30 seconds for a frozen executor, and a minute if there was none.

**Cause.** The limits were made long enough for a restart, and a failure got the same ones.

**Fix.** A job gives up on the batch node after 5 to 9 seconds. An executor counts as lost after 7 silent seconds, and with none left the job ends then, also in the middle of its tasks.
A node notes in its directory that it runs. Only a start that finds no such note is planned, and only that is waited for.

**Cost.** A job under `on` gets `40001` where it used to outlast a crash. An executor that pauses for 7 seconds is replaced, and all are if the batch node does. A failed fetch is not tried again, so its rows are computed anew.

**Test.** `SparkWaitsTest`, and `SparkClusterTest.aJobWaitsTenSecondsAtMost`. `aLostDriverCostsOnlyTime` demanded the long wait. For a while it sent a refused write again; it is [restored](../../decisions/lost-driver.md).
That class freezes executors to hold jobs still, so it sets the former 30 seconds for itself.
