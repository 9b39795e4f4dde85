# A new engine node took tables that it could not serve

Found by a model developer, by reading why a restart's slow statements had [waited for a new node's pool](../../runs/three-zones.md).

**Showed.** With 200 ms of clients' work queued for its threads, a joining node still asked for more tables every half second.

**Cause.** It timed the queue by sending a task of its own through the pool. Since [priorities](../../decisions/priorities.md) the pool is fair among roles, and the node's own work counts as one. So the task passed the whole queue.
That run was older than priorities, so this does not explain its 2.8 s. It would have made the next one worse.

**Fix.** The node times the executor beneath the fair queue, which has one task for each waiting turn, in order of arrival.

**Test.** `JoiningTest.aNodeWhoseClientsQueueForThreadsGivesTablesBack`, which got a share of 2 before.
