# A write that only waited was blamed for two crashes

Found by `OneSnapshotTest.aWriteThatWaitsForARowKeepsItsSnapshotThroughACrash`, which failed once.

**Showed.** `40001`, "two engine nodes failed while they ran the statement".

**Cause.** The test stops both nodes in turn, and the write can reach the second in between. A statement that two nodes have died under is not sent to a third, in case it is the cause. That counted a node where it had only stood in a queue.

**Fix.** A node does not count if its last word was that the request waited for a lock. A proxy first asks after 50 ms, so a death before that still counts.

**Test.** `aWriteThatOnlyWaitedIsNotBlamedForTwoCrashes` forces that order, and gave the same error before.
