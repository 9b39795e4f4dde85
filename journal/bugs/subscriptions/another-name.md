# Changes made under another name were skipped

B198, found by a model tester of subscriptions, and by a model tester who retold public bug reports.

**How it showed.** The source renamed a table, wrote, and renamed it back. Those writes never arrived.

**Cause.** Changes were matched with copies by name.

**Fix.** They go by the table's id on the source. Copying a table gives up its older copies, and those of its partitions and parents.

**Cost.** None.

**Test.** `SubscriptionGapsTest` and `RandomSubscriptionTest`.
