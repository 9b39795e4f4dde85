# Two of the controller's chores went by a stale time

**Showed.** By reading. A controller that took over a second time could remove a blob node that had only just gone down. A pause in clean-up shortened the retention by its length.

**Cause.** The first kept the times of its last turn. The second read the clock before the log's position.

**Fix.** A controller that has not looked for 15 minutes counts anew. Clean-up reads the position first.

**Cost.** None.

**Test.** `WideRepairTest.aControllerThatStoodByMeanwhileCountsAnew`, `LargeTableTest.commitsDuringAPauseOfCleanUpKeepTheirWholeRetention`.

Found by: a model tester of the catalog and storage.
