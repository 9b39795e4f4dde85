# A batch of commits passed an earlier one at a change of leader

**Showed.** On a busy machine, `CatalogNodeTest.aPipelinedChainStaysInOrderThroughTheLeadersDeath` had a link rejected.

**Cause.** Each batch looked the leader up by itself. One could go to the new leader while the one before was still on its way to the dead one, and the catalog then refused it as out of order.

**Fix.** Batches in flight share one leader or relay. An attempt for a term that has ended fails at once, and all are sent again in order.

**Cost.** None.

**Test.** `PausedSenderTest` forces that order of events, and got the rejection before.

Found by: CI.
