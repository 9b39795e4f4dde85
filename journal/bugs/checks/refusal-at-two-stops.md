# A waiting write was refused when both engine nodes stopped

Found by CI, once, on a busy machine.

**Showed.** `OneSnapshotTest.aWriteThatWaitsForARowKeepsItsSnapshotThroughACrash` got `40001` within a second.

**Suspected cause.** The test stops two nodes in turn. If the write reaches the second in between, it has lost two nodes, and `RetryBudget` takes it for their cause.

**Open.** 25 runs on quieter cores did not repeat it. The test now shows the server's message.
