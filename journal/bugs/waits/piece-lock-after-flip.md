# After a flip, a piece's read failed LOCK ... NOWAIT

Found by a model tester of the fixes of B154 and B155.

**Showed.** 13 of 231 requests for `EXCLUSIVE` got `55P03` beside plain readers.

**Cause.** The locks that guard a piece's reads pass on at a flip, and the new writer took them for a client's.

**Fix.** The hand-over says which holders have only borrowed their locks. A node of fd38b102 does not, so it can still happen during an upgrade.

**Cost.** One field in a message.

**Test.** `ClusterSimulationTest.aPieceReadsOnlyWholeAndCurrentCommits`, "a lock and a flip".
