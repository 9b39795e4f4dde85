# `catalog remove` of a blob node did nothing, and exited with 0

Found by: a model tester of the cluster's faults.

**Cause.** Any node's name was accepted, and removing an address that has no seat counts as done.

**Fix.** `add`, `remove` and `recover` take only the names of catalog nodes.

**Test.** The end of `UpTest.oneFailedDiskLeavesTheOtherNodesRunning`. That part was not seen to fail.
