# A shape's first run on the Spark cluster got 40001 (B147)

Found by CI, which refused d1c98c8f for it. A model tester of the Spark cluster then got the same by pausing the batch node for 0.8 s at a time.

**Cause.** The first run waits for a witness check, and too little of that check counted as work. Each probe earned 500 ms, however long it took. The proxy's own half, and the last half second of each trial, earned nothing.
Nor did the check renew the deadline as other long work does, though a cold cluster's start may have used up four of the nine seconds. A probe that went unanswered for 1.5 s, or a short absence from the fleet, also threw the check away.

**Fix.** All the time up to the node's latest answer counts as work, and so does the proxy's half. A silence earns nothing while it lasts, so the deadline still ends it. The one batch node gets eight seconds to answer a probe, since no other could take over.

CI's message was lost, so it is not proved that this is how that run failed. `Client.must` now puts the server's message first.

**Cost.** A statement that forces engine B, or runs on the cluster, waits out a slow check that it would have been refused in.

**Test.** `SparkClusterTest.aFirstRunOutlastsABatchNodeThatStutters`, which got `40001` before. CI runs it.
