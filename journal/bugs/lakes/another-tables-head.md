# A stopped table answered again among other followed tables

Found by: a model tester of lakes.

**How it showed.** With ten other tables followed, a fifth of the reads of a [stopped table](stopped-passed-for-current.md) gave its old rows with no error. With none, all were refused.

**Cause.** `ShownSnapshots` took the first head of a read point. Callers that wait together share one, so that was often another table's. The follower took the mismatch for a command that had brought the table up to date.

**Cure.** Heads are looked up by the ids that were asked for. The module's other read points use only the position.

**Cost.** None.

**Test.** `FollowedTablesTest.tablesThatStopTogetherAllStayRefused`.
