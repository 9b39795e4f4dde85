# Changes were lost while a table was out of its publication

B197, found by a model tester of subscriptions, and by a model tester who retold public bug reports.

**How it showed.** Rows written while a table was unlogged, in another schema, or under a narrowed publication never arrived. The state stayed `following`.

**Cause.** A membership was known by catalog ids, and these spells leave the ids as they were.

**Fix.** Each copy has a stamp of the catalog rows that such commands change. It is read at each new description of the table, and every two seconds. A new stamp starts a comparison of that table, and a difference gives up its copy. Stopping at every new stamp was rejected, since `TRUNCATE` and `VACUUM FULL` change it too. The stamp is stored where the last release ignores it.

**Cost.** After such a command on the source, following waits for the source's open transactions and for a read of that table on both sides. Later changes can be visible, under `waiting`, before the stop. A table that is meant to differ then stops the subscription. One with a replica trigger before each insert was let pass if it was empty here or was truncated.

That excuse hid gaps, as did a publication that leaves out a kind of change: see [excused gaps](excused-gaps.md).
At first any replica trigger was an excuse. With only other triggers, such as those of an audit, a difference now stops the subscription. That also stops one whose `AFTER` trigger empties its own table.
A model tester showed that any table's trigger counted for a partitioned one. Only those of its own partitions do now.
A running count of the rows sent was considered, and not built. It would add a write for each table to every commit, and be stale after a step back to the last release.

**Test.** `SubscriptionGapsTest` and `RandomSubscriptionTest`.
