# One failed disk made `up` end every node that it had started

Found by: a model tester of the cluster's faults.

**Cause.** `up` took any node's death for a failure of the whole start.

**Fix.** It goes on without a node that has run before, if another of that role is left, and then names it and exits with 1. A new cluster, or a catalog member's failure, still stops them all.

**Test.** `UpTest.oneFailedDiskLeavesTheOtherNodesRunning`, which failed before.
