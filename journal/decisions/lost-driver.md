# A write waits for the successor of its lost driver

**Problem.** Two demands meet when the batch node is killed and started again under a write with `turntable.batch = on`.
`SparkClusterTest.aLostDriverCostsOnlyTime` wants the write to succeed. The fifth promise allows a wait of 10 seconds.
When [the waits were cut](../bugs/waits/spark-waits.md), the test was changed to accept `40001`. Restored, it failed with that code.

On four cores of a busy machine, in one run:

| After the kill | Event |
| --- | --- |
| 2.3 s | The new process can speak to the engine nodes |
| 11.6 s | Both executors take tasks |
| 24.2 s | The write has committed, after a new witness check |

| Option | Verdict |
| --- | --- |
| Refuse after 9 seconds | It was so. The client's whole transaction is lost, although the cluster is back seconds later. |
| Wait a minute for any batch node, as fd38b102 did | Every statement waits, even for a node that never returns. |
| Finish the write on its engine node | `on` means the Spark cluster or an error. |
| Keep a second driver and its executors ready | It would meet both demands, and end `restart-holds-jobs` too. It doubles the executors' memory, and was not built. |
| The successor says that it is starting, and only writes that were under way wait for it | Chosen |

The successor repeats `batch.recovering` until its executors take tasks, or until it sees that no worker is up. A silence still ends the wait within 10 seconds.
New statements are refused as before, and so are reads, which may be short. Only large writes go to the cluster.

**Cost.** Such a write can go without a running task for over 10 seconds, as in a planned restart. The known issue `restart-holds-jobs` now says so.
The message is sent only from cluster version 7 on.

**Tests.** `aLostDriverCostsOnlyTime` is as it was in fd38b102. `SparkWaitsTest` has taken over what the looser form showed: with no successor a write is refused within 10 seconds, and has no effect.
