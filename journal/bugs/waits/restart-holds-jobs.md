# A restart of Spark's nodes holds jobs for over 10 seconds

Found by a model tester of the fixes to the cluster.

**Open,** as `restart-holds-jobs`.

**Shows.** During `restart`, jobs waited 13 to 36 s. None failed.

**Cause.** There is one batch node. Its successor starts Spark only once the old process has ended, and then every executor starts anew. Jobs wait for that, since a restart may fail no statement. A sole worker is replaced in the same way.

**Done.** `restart` now waits for each worker's executor before it stops the next worker.

**Not tried.** A fix needs two drivers side by side, each with its own ports and executors.

**Test.** `OverlapTest` is expected to fail. It shows the cause, that two processes of the batch node cannot overlap, since the length of the wait depends on the machine.
