# A restart of Spark's nodes holds jobs for over 10 seconds

Found by a model tester of the fixes to the cluster.

**Open,** as `restart-holds-jobs`.

**Shows.** During `restart`, jobs waited 13 to 36 s. None failed.

**Cause.** There is one batch node. Its successor starts Spark only once the old process has ended, and then every executor starts anew. Jobs wait for that, since a restart may fail no statement. A sole worker is replaced in the same way.

**Done.** `restart` now waits for each worker's executor before it stops the next worker.

**Failed try.** Jobs waited for a planned start's executors only as long as after a failure. These are the longest waits of one run each, on four cores with one worker:

| Restarted | `turntable.batch` | As it is | With the try |
| --- | --- | --- | --- |
| The worker | `auto` | 12.3 s | 6.8 s |
| The worker | `on` | 12.5 s | `40001` after 6.7 s |
| The batch node | `auto` | 17.9 s | 11.8 s |
| The batch node | `on` | 24.2 s | `40001` after 9.4 s, and a later job took 11.9 s |

So the restart failed statements, and some still took over 10 seconds. Under `auto` a job that is too large for one node would also start over on one, to save seconds. It was taken out.

**Not tried.** Replacing the worker alone takes over 10 seconds, so a quicker driver is not enough. A fix needs two drivers side by side, each with its own ports and executors.

**Test.** `OverlapTest` is expected to fail. It shows the cause, that two processes of the batch node cannot overlap, since the length of the wait depends on the machine.
