# The Spark cluster refused two kinds of large write (B238)

Found by a model tester of the Spark cluster.

| Showed | Cause | Fix |
| --- | --- | --- |
| A large insert among another table's keys always got `40001` | Executors kept a token from before the job might read its target | A task's link counts the job's rights, and a new count gets a new token |
| `ADD PRIMARY KEY` got `0A000` | The batch node read the target's old rows under the new key | The job is told that the write replaces its target |

**Tests.** `SparkClusterTest.aLargeInsertGoesAmongAnotherTablesKeys` and `underAutoALargeTableCanBeGivenAKey`. Both failed before.
