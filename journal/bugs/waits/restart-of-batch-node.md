# A restart of the batch node refused statements

Found by a model tester of the Spark cluster.

**Showed.** Under `turntable.batch = on`, statements got `40001` during `restart batch-1`.

**Cause.** A new statement waits five seconds for a batch node. On a busy machine the new process takes longer to start Spark, and only then joins the fleet.

**Fix.** Meanwhile it tells engine B's nodes that it is starting, and they wait, for a minute at most. Joining early was rejected, since workers would then look for a master that is not there yet.

**Cost.** One new message, which an earlier release's engine nodes do not serve.

**Test.** `SparkClusterTest.aRestartOfTheBatchNodeFailsNoStatement`, which failed without the wait.
